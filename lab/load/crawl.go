package load

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

type crawl struct {
	driver  *Driver
	token   string
	before  *crawl        // the one that it follows, if any
	series  *schedule     // if it is a run of one
	settled chan struct{} // closed when there is nothing more to wait for
	hurried chan struct{}

	mu sync.Mutex
	record.Crawl
	hurryUntil time.Duration
}

type crawlView struct {
	ID, Name, State, Reason string
	FinishedAt              time.Time `json:"finished_at"`
	QueuePosition           int       `json:"queue_position"`
	Base                    string    `json:"dedup_against"`
	ScheduledFor            time.Time `json:"scheduled_for"`
	Progress                record.Progress
	Standing                record.Standing
	Warnings                []record.Warning
}

func (c *crawl) id() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ID
}

func (c *crawl) last() record.Status {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.Last()
}

func (c *crawl) request(kind, method, suffix string) request {
	return request{kind: kind, method: method, path: "/v1/crawls/" + c.id() + suffix, token: c.token}
}

func (c *crawl) observe(call record.Call, view crawlView) {
	if view.State == record.Queued && view.QueuePosition < 1 {
		c.driver.complain("%s is queued without a position", c.Plan.Name)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	// Stamping the answer under the lock keeps the statuses in order of receipt.
	call.Received = c.driver.now()
	c.Statuses = append(c.Statuses, record.Status{Call: call, Progress: view.Progress, State: view.State, Standing: view.Standing})
	if len(view.Warnings) > 0 {
		c.Warnings = view.Warnings
	}
	c.Base = cmp.Or(view.Base, c.Base)
	if view.Reason != "" {
		c.Reason = view.Reason
	}
	if !view.FinishedAt.IsZero() {
		c.FinishedAt = view.FinishedAt.Sub(c.driver.epoch)
	}
}

// live is the whole story of one crawl, as far as ctx lets it go.
func (c *crawl) live(ctx context.Context) {
	defer close(c.settled)
	d := c.driver
	if !wait.Sleep(ctx, c.Plan.At-d.now()) || !c.begin(ctx) {
		return
	}
	following, stop := context.WithCancel(ctx)
	var helpers sync.WaitGroup
	defer helpers.Wait()
	defer stop()
	helpers.Go(func() {
		for _, a := range c.Plan.Actions {
			if wait.Sleep(following, c.Plan.At+a.After-d.now()) {
				c.act(ctx, a)
			}
		}
	})
	if c.Plan.LateSeeds > 0 {
		helpers.Go(func() { c.addSeeds(ctx) })
	}
	helpers.Go(func() {
		const soon = 5 * time.Second // so that the holder of a small crawl is known if that is late
		every := d.Workload.Watch.Partitions
		for next := min(every, soon); wait.Sleep(following, jitter(next)); next = every {
			c.pollHolder(following)
		}
	})
	var polls sync.WaitGroup
	defer polls.Wait()
	stopped := func() bool {
		s := c.last()
		return s.Ended() || s.State == record.Paused
	}
	for c.pause(ctx) {
		if c.isHurried() || d.Workload.Watch.Impatient {
			// A recovery is timed by these, so none waits for one that a dead coordinator has.
			polls.Go(func() { c.poll(ctx) })
		} else {
			c.poll(ctx)
		}
		if stopped() {
			if polls.Wait(); stopped() { // or a late answer has brought an older state
				return
			}
		}
	}
}

func (c *crawl) isHurried() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.driver.now() < c.hurryUntil
}

// jitter keeps crawls that were submitted together from polling together.
func jitter(d time.Duration) time.Duration { return d*3/4 + rand.N(d/2) }

// pause waits until the next poll is due.
func (c *crawl) pause(ctx context.Context) bool {
	const hurriedInterval = 200 * time.Millisecond
	interval := c.driver.Workload.Watch.Status
	if c.isHurried() {
		interval = min(interval, hurriedInterval)
	}
	select {
	case <-time.After(jitter(interval)):
	case <-c.hurried:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (c *crawl) hurryIfHeldBy(nodes []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := len(c.Holders); n > 0 && slices.Contains(nodes, c.Holders[n-1].Worker) {
		c.hurryUntil = c.driver.now() + 15*time.Second
		select {
		case c.hurried <- struct{}{}:
		default:
		}
	}
}

func (c *crawl) submit(ctx context.Context) bool {
	d := c.driver
	name := d.prefix + c.Plan.Name
	spec := specOf(name, c.Plan)
	if c.Plan.SeedList && c.Plan.How != workload.Retry && !c.uploadSeeds(ctx, spec) {
		return false
	}
	r := request{kind: "submit", method: http.MethodPost, path: "/v1/crawls", token: c.token, key: name, body: spec}
	switch c.Plan.How {
	case workload.Dedup, workload.DedupAtOnce:
		spec["dedup_against"] = c.before.id()
	case workload.Retry:
		r.kind, r.path = "retry", "/v1/crawls/"+c.before.id()+"/retry"
		r.body = object{"name": name, "limits": object{"host_patience_s": 3600}}
		if c.Plan.Site.Failing > 0 { // It has only pages that always fail, and so waits out its patience.
			r.body = object{"name": name}
		}
	}
	c.Submit.Sent = d.now()
	var view crawlView
	a := d.post(ctx, r, &view)
	for ; a.transient(); a = d.post(ctx, r, &view) {
		if a.status == 429 {
			c.Refusals++
		}
		if !wait.Sleep(ctx, a.pause()) {
			return false
		}
	}
	if c.Skipped = c.Plan.How == workload.Retry && a.status == http.StatusConflict; c.Skipped {
		return false
	}
	if a.status/100 != 2 {
		d.surprise(r, a)
		return false
	}
	d.byID.Store(view.ID, c)
	c.mu.Lock()
	c.ID, c.Submit.Received = view.ID, a.Received
	c.mu.Unlock()
	c.observe(a.Call, view)
	if rand.IntN(10) == 0 { // as if the answer had been lost
		var again crawlView
		if a := d.once(ctx, r, &again); !a.transient() && again.ID != view.ID {
			d.surprise(r, a)
		}
	}
	return true
}

// post makes one attempt to submit a crawl. If the workload hedges, it adds another whenever those
// so far have been silent for that long, as the API advises. The first to accept the crawl counts.
func (d *Driver) post(ctx context.Context, r request, view *crawlView) answer {
	hedge := d.Workload.Watch.Hedge
	if hedge == 0 {
		return d.once(ctx, r, view)
	}
	type outcome struct {
		answer
		view crawlView
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, next := make(chan outcome, len(d.coordinators)), time.After(0)
	first, begun, ended := slices.Index(d.coordinators, d.pick()), 0, 0
	for {
		select {
		case <-next:
			r := r
			r.at = d.coordinators[(first+begun)%len(d.coordinators)]
			go func() {
				var o outcome
				o.answer = d.once(ctx, r, &o.view)
				outcomes <- o
			}()
			if begun++; begun < len(d.coordinators) {
				next = time.After(hedge)
			}
		case o := <-outcomes:
			if ended++; o.status/100 == 2 || ended == begun {
				*view = o.view
				return o.answer
			}
		}
	}
}

// seedText returns the gzipped list of the crawl's early or late seeds, and how many it has.
func (c *crawl) seedText(late bool) (packed []byte, seeds int) {
	var text bytes.Buffer
	site := c.Plan.Site.Graph()
	packer, _ := gzip.NewWriterLevel(&text, gzip.BestSpeed) // the level is valid, and a Buffer does not fail
	for seed := range c.Plan.Seeds {
		if late == (c.Plan.LateSeeds > 0 && seed.Host() > site.Hosts/2) {
			fmt.Fprintln(packer, site.URL(seed))
			seeds++
		}
	}
	packer.Close()
	return text.Bytes(), seeds
}

func (c *crawl) addSeeds(ctx context.Context) {
	wait.Sleep(ctx, c.Plan.LateSeeds)
	r := c.request("seed list", http.MethodPost, "/seeds")
	r.text, _ = c.seedText(true)
	r.key = "late-" + c.id()
	a := c.driver.persist(ctx, r, new(crawlView))
	if c.LacksSeeds = a.status != 200; c.LacksSeeds && a.status != http.StatusConflict {
		c.driver.surprise(r, a)
	}
}

// uploadSeeds replaces the seed in spec by a list of the site's hosts.
func (c *crawl) uploadSeeds(ctx context.Context, spec map[string]any) bool {
	text, seeds := c.seedText(false)
	r := request{kind: "seed list", method: http.MethodPost, path: "/v1/seed-lists", token: c.token, text: text}
	var list struct {
		ID    string
		Seeds int
	}
	if a := c.driver.persist(ctx, r, &list); a.status != http.StatusCreated || list.Seeds != seeds {
		c.driver.surprise(r, a)
		return false
	}
	delete(spec, "seeds")
	if spec["seed_list"] = list.ID; c.Plan.Site.Registry == 0 {
		spec["scope"].(map[string]any)["kind"] = "host"
	}
	return true
}

func specOf(name string, p workload.Crawl) map[string]any {
	scope := map[string]any{"kind": "domain"}
	if !p.Site.Kind.Hostile() {
		// A URL's depth depends on the order of the crawl. Out of reach, it leaves one right answer.
		scope["max_depth"] = 1_000_000
	}
	if len(p.Exclude) > 0 {
		scope["exclude"] = p.Exclude
	}
	seed := p.Site.Graph().URL(web.Seed)
	if p.Site.Kind == web.Folder {
		// Real pages may embed files from the real web, which a test must leave alone.
		scope["exclude"] = []string{notBeginningWith(seed)}
	}
	limits := map[string]int{}
	for key, value := range map[string]int{
		"max_pages": p.MaxPages, "max_frontier": p.MaxFrontier, "max_slots": p.MaxSlots,
		"fetch_timeout_ms": p.FetchTimeoutMS, "max_body_bytes": p.MaxBodyBytes, "host_patience_s": p.HostPatienceS,
		"max_pages_per_host": p.MaxPagesPerHost, "max_bytes_per_host": p.MaxBytesPerHost,
		"max_pages_per_domain": p.MaxPagesPerDomain, "max_bytes_per_domain": p.MaxBytesPerDomain,
	} {
		if value > 0 {
			limits[key] = value
		}
	}
	politeness := map[string]any{"delay_ms": p.Delay.Milliseconds(), "connections": p.Connections}
	if p.EmbedDelay.Given { // A plan has one only by default.
		delete(politeness, "delay_ms")
	}
	if p.IgnoreRobots {
		politeness["robots"] = "ignore"
	}
	return map[string]any{
		"name": name, "seeds": []string{seed}, "weight": p.Weight,
		"scope": scope, "limits": limits, "politeness": politeness,
	}
}

// notBeginningWith spells out a negation, which RE2 lacks.
func notBeginningWith(prefix string) string {
	var departures []string
	for i := range prefix {
		departures = append(departures, fmt.Sprintf(`%s[^\x%02x]`, regexp.QuoteMeta(prefix[:i]), prefix[i]))
	}
	return "^(?:" + strings.Join(departures, "|") + ")"
}

func patchOf(a workload.Action) map[string]any {
	patch, politeness := map[string]any{}, map[string]int{}
	if a.Weight.Given {
		patch["weight"] = a.Weight.Value
	}
	if a.MaxSlots.Given {
		patch["limits"] = map[string]int{"max_slots": a.MaxSlots.Value}
	}
	if a.Connections.Given {
		politeness["connections"] = a.Connections.Value
	}
	if a.DelayMS.Given {
		politeness["delay_ms"] = a.DelayMS.Value
	}
	if len(politeness) > 0 {
		patch["politeness"] = politeness
	}
	return patch
}

// poll reports whether it got a definite answer, even one that denies the crawl.
func (c *crawl) poll(ctx context.Context) bool {
	var view crawlView
	r := c.request("status", http.MethodGet, "")
	a := c.driver.once(ctx, r, &view)
	if a.status == 200 {
		c.observe(a.Call, view)
	} else if !a.transient() {
		c.driver.surprise(r, a)
	}
	return !a.transient()
}

// pollPatiently insists on an answer.
func (c *crawl) pollPatiently(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for !c.poll(ctx) {
		if !wait.Sleep(ctx, retryPause) {
			return fmt.Errorf("ask about %s: %w", c.Plan.Name, ctx.Err())
		}
	}
	return nil
}

// pollHolder returns the worker that holds each partition of the crawl, or "" where it learns of none. A root comes first.
func (c *crawl) pollHolder(ctx context.Context) (workers []string) {
	var view struct {
		Partitions []struct {
			ID     partitionID
			Worker string
			Token  int64
		}
	}
	r := c.request("partitions", http.MethodGet, "/partitions")
	a := c.driver.once(ctx, r, &view)
	if a.status != 200 && !a.transient() {
		c.driver.surprise(r, a)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	a.Received = c.driver.now()
	for _, p := range view.Partitions {
		c.Holders = append(c.Holders, record.Holder{Call: a.Call, Lease: record.Lease{Partition: string(p.ID), Token: p.Token}, Worker: p.Worker})
		workers = append(workers, p.Worker)
	}
	if workers == nil {
		return []string{""}
	}
	return workers
}

// A partitionID may be a string or a number: the contract does not say.
type partitionID string

func (p *partitionID) UnmarshalJSON(data []byte) error {
	*p = partitionID(slices.DeleteFunc(slices.Clone(data), func(b byte) bool { return b == '"' }))
	return nil
}

func (c *crawl) act(ctx context.Context, action workload.Action) bool {
	r := c.request(action.Do, http.MethodPost, "/"+action.Do)
	if action.Do == workload.Patch {
		r = c.request(action.Do, http.MethodPatch, "")
		r.body = patchOf(action)
	}
	r.key = fmt.Sprint(rand.Uint64()) // or a try that we gave up could arrive late, and undo the next action
	var view crawlView
	sent := c.driver.now()
	a := c.driver.persist(ctx, r, &view)
	if a.status == 200 {
		c.observe(a.Call, view)
	} else if !a.transient() && c.pollPatiently(ctx) == nil && !c.last().Ended() {
		c.driver.surprise(r, a) // only a crawl that has ended may refuse
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.Actions = append(c.Actions, record.Action{Call: record.Call{Sent: sent, Received: a.Received}, Action: action, Done: a.status == 200})
	return a.status == 200
}

// cutOff cancels the crawl if it is still going at the end of the run.
func (c *crawl) cutOff(ctx context.Context) error {
	if c.ID == "" || c.last().Ended() {
		return nil
	}
	if err := c.pollPatiently(ctx); err != nil {
		return err
	}
	if s := c.last(); s.Ended() || s.State == record.Paused {
		return nil
	}
	c.CutOff = true
	if !c.act(ctx, workload.Action{Do: workload.Cancel}) && !c.last().Ended() {
		c.driver.complain("%s could not be cancelled", c.Plan.Name)
	}
	return nil
}
