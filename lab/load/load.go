// Package load plays a cluster's users, through the public API alone, and records all
// that they send and get back. It judges nothing.
//
// The load is open: each crawl has a goroutine that submits it at its planned time,
// however slowly the others are served, and then polls it and carries out its script.
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/workload"
)

// Config says where the cluster is and what to ask of it.
type Config struct {
	API      []string // the coordinators' URLs
	Token    string   // the operator's
	Workload *workload.Workload
	KeepDir  string // if set, the final archives are kept there
}

// A Driver runs one workload: Crawl, then Collect. Its other methods may be called meanwhile.
type Driver struct {
	Config
	*client
	prefix  string // of names, so that runs can share a cluster
	tenants []string
	crawls  []*crawl
	byName  map[string]*crawl
	byID    sync.Map // of *crawl
	attacks []*attack
	hooks   *receiver // or nil

	accounts record.Accounts
	capacity []record.Capacity
	end      time.Duration
}

// patience bounds each step before and after the crawling, when the cluster should be healthy.
const patience = time.Minute

// New creates the tenants. The run's clock starts when it returns.
func New(ctx context.Context, cfg Config) (*Driver, error) {
	plan, err := cfg.Workload.Plan()
	if err != nil {
		return nil, err
	}
	d := &Driver{Config: cfg, client: newClient(cfg.API), byName: map[string]*crawl{}}
	d.prefix = "lab" + strconv.FormatUint(rand.Uint64N(1<<25), 32) + "-"
	if cfg.Workload.Watch.Accounts > 0 && cfg.Workload.Tenants.Count == 0 {
		return nil, errors.New("watch.accounts needs tenants")
	} else if cfg.Workload.Watch.Accounts > 0 {
		d.answered = d.noteChange
	}
	if err := d.createTenants(ctx, len(plan)); err != nil {
		return nil, err
	}
	for _, p := range plan {
		c := &crawl{driver: d, token: d.tenants[p.Tenant], settled: make(chan struct{}), hurried: make(chan struct{}, 1)}
		c.Plan, c.before = p, d.byName[d.prefix+p.Follows]
		if p.Run > 0 {
			c.series = c.before.series
		} else if p.Runs > 0 {
			c.series = &schedule{made: make(chan struct{})}
		}
		d.crawls, d.byName[d.prefix+p.Name] = append(d.crawls, c), c
	}
	if err := d.prepareAttacks(); err != nil {
		return nil, err
	}
	if cfg.Workload.Watch.Webhooks {
		if d.hooks, err = d.createWebhooks(ctx); err != nil {
			return nil, err
		}
	}
	d.epoch = time.Now()
	for _, c := range d.coordinators {
		c.shunnedUntil.Store(0)
	}
	return d, nil
}

func (d *Driver) createTenants(ctx context.Context, crawls int) error {
	settings := d.Workload.Tenants
	orAll := func(limit int) int {
		if limit == 0 {
			return max(1, crawls)
		}
		return limit
	}
	count := settings.AttackerNumber()
	if settings.Attacker != "" {
		count++
	}
	d.tenants = make([]string, count)
	return inParallel(ctx, 8, count, func(ctx context.Context, i int) error {
		limits := map[string]any{"max_running": orAll(settings.MaxRunning), "max_queued": orAll(settings.MaxQueued), "total_weight": nil}
		switch attacker := i == settings.AttackerNumber(); {
		case attacker && settings.Attacker == "default":
			clear(limits)
		case attacker:
			limits["max_running"], limits["max_queued"] = nil, nil
		case settings.Count == 0:
			d.tenants[i] = d.Token
			return nil
		case settings.TotalWeight > 0:
			limits["total_weight"] = settings.TotalWeight
		}
		limits["name"] = d.tenantName(i)
		var tenant struct{ Token string }
		create := request{kind: "tenant", method: http.MethodPost, path: "/v1/tenants", token: d.Token, body: limits}
		a := d.persist(ctx, create, &tenant)
		if a.status == 422 && limits["total_weight"] == nil { // An older release, run for comparison, has no such limit to lift.
			delete(limits, "total_weight")
			a = d.persist(ctx, create, &tenant)
		}
		if d.tenants[i] = tenant.Token; a.status != 201 {
			return fmt.Errorf("create a tenant: status %d: %s", a.status, a.body)
		}
		return nil
	})
}

// inParallel gives each of n steps its own measure of patience.
func inParallel(ctx context.Context, limit, n int, step func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for i := range n {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			return step(ctx, i)
		})
	}
	return group.Wait()
}

// Epoch is the moment from which the run's times are counted.
func (d *Driver) Epoch() time.Time { return d.epoch }

// Crawl submits and follows the crawls. It returns when the workload's duration has passed,
// calm is closed, and the crawls that must end have ended or run out of time. It cancels the rest.
func (d *Driver) Crawl(ctx context.Context, calm <-chan struct{}) error {
	watching, stop := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	for _, c := range d.crawls {
		watchers.Go(func() { c.live(watching) })
	}
	for _, a := range d.attacks {
		watchers.Go(func() { a.run(watching) })
	}
	watchers.Go(func() { d.watchCapacity(watching) })
	watchers.Go(func() { d.watchList(watching) })
	if d.Workload.Watch.Download > 0 {
		watchers.Go(func() { d.watchArchives(watching) })
	}
	if d.Workload.Watch.Accounts > 0 {
		watchers.Go(func() { d.watchUsage(watching) })
	}
	if d.Workload.Watch.Delete > 0 {
		watchers.Go(func() { d.deleteEnded(ctx, watching) })
	}
	for reader := range d.Workload.Watch.Dashboards {
		watchers.Go(func() { d.watchDashboard(watching, reader) })
	}
	for range d.Workload.Watch.Exports {
		watchers.Go(func() { d.export(watching) })
	}
	wait.Sleep(ctx, d.Workload.Duration-d.now())
	await(ctx, calm)
	draining, cancel := context.WithTimeout(ctx, d.Workload.Drain)
	defer cancel()
	for _, c := range d.crawls {
		if c.Plan.MustEnd() {
			await(draining, c.settled)
		}
	}
	d.end = d.now()
	stop()
	watchers.Wait()
	if err := d.endAttacks(ctx); err != nil {
		return err
	}
	return inParallel(ctx, 256, len(d.crawls), func(ctx context.Context, i int) error { return d.crawls[i].cutOff(ctx) })
}

func await(ctx context.Context, done <-chan struct{}) {
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// Collect downloads the archives.
func (d *Driver) Collect(ctx context.Context) error {
	if d.hooks != nil {
		d.hooks.finish(ctx)
	}
	var downloads errgroup.Group
	downloads.SetLimit(8)
	for _, c := range d.crawls {
		if c.ID != "" && c.Plan.Sampled && !c.Deleted {
			downloads.Go(func() error { return c.downloadFinal(ctx) })
		}
	}
	if err := downloads.Wait(); err != nil {
		return err
	}
	if err := inParallel(ctx, 8, len(d.tenants), d.checkListing); err != nil {
		return err
	}
	if err := d.deleteBases(ctx); err != nil {
		return err
	}
	if d.Workload.Watch.Accounts > 0 {
		d.collectAccounts(ctx)
	}
	d.polls.CloseIdleConnections()
	d.others.CloseIdleConnections()
	return ctx.Err()
}

// Record returns the clients' part of the record so far. Neither Crawl nor Collect may be running.
func (d *Driver) Record() *record.Run {
	d.client.mu.Lock()
	defer d.client.mu.Unlock()
	run := &record.Run{Workload: *d.Workload, Epoch: d.epoch, End: d.end, Capacity: d.capacity, Calls: d.calls, Surprises: d.surprises, Accounts: d.accounts}
	for _, c := range d.crawls {
		run.Crawls = append(run.Crawls, &c.Crawl)
	}
	for _, a := range d.attacks {
		run.Attacks = append(run.Attacks, &a.Attack)
	}
	return run
}

type clusterView struct {
	Slots      int
	Running    int
	MaxRunning int `json:"max_running"`
	Leader     string
	Workers    []record.WorkerLoad
}

func (d *Driver) clusterRequest() request {
	return request{kind: "cluster", method: http.MethodGet, path: "/v1/cluster", token: d.Token}
}

func (d *Driver) watchCapacity(ctx context.Context) {
	for ok := true; ok; ok = wait.Sleep(ctx, 500*time.Millisecond) {
		var view clusterView
		if a := d.once(ctx, d.clusterRequest(), &view); a.status == 200 {
			d.capacity = append(d.capacity, record.Capacity{Call: a.Call, Slots: view.Slots, Running: view.Running, MaxRunning: view.MaxRunning, Workers: view.Workers})
		}
	}
}

// Leader names the coordinator that says it leads, or nobody. This is the one thing
// that the lab asks beyond the contract, and only to aim faults.
func (d *Driver) Leader(ctx context.Context) string {
	var view clusterView
	d.persist(ctx, d.clusterRequest(), &view)
	return view.Leader
}

type listView struct {
	Crawls []crawlView
	Next   string
}

func listRequest(token, cursor string, limit int) request {
	query := url.Values{"limit": {strconv.Itoa(limit)}}
	if cursor != "" {
		query.Set("cursor", cursor)
	}
	return request{kind: "list", method: http.MethodGet, path: "/v1/crawls?" + query.Encode(), token: token}
}

// watchList pages through all crawls, over and over. Its answers count as statuses too.
func (d *Driver) watchList(ctx context.Context) {
	for cursor := ""; wait.Sleep(ctx, d.Workload.Watch.List); {
		var list listView
		a := d.once(ctx, listRequest(d.Token, cursor, 100), &list)
		if a.status != 200 {
			continue
		}
		for _, view := range list.Crawls {
			if c := d.named(view); c != nil && c.id() == view.ID {
				c.observe(a.Call, view)
			}
		}
		cursor = list.Next
	}
}

// named returns the crawl of the plan that a view should be of. The runs of a schedule share their name.
func (d *Driver) named(view crawlView) *crawl {
	c := d.byName[view.Name]
	if c != nil && c.series != nil {
		if run := c.series.runAt(view.ScheduledFor); run != 0 {
			return d.byName[fmt.Sprint(view.Name, "-", workload.Scheduled, run)]
		}
	}
	return c
}

// checkListing makes sure that a tenant has the crawls that it was told it has: none missing,
// none of another's, and none made twice by a repeated submission.
func (d *Driver) checkListing(ctx context.Context, tenant int) error {
	listed := map[*crawl]bool{}
	for cursor, more := "", true; more; more = cursor != "" {
		var list listView
		if a := d.persist(ctx, listRequest(d.tenants[tenant], cursor, 1000), &list); a.status != 200 {
			d.complain("tenant %d's list cannot be read: status %d: %s", tenant, a.status, a.body)
			return nil
		}
		for _, view := range list.Crawls {
			c := d.named(view)
			if !strings.HasPrefix(view.Name, d.prefix) || c != nil && c.ID == "" && !c.Skipped {
				continue
			}
			if c == nil || c.ID != view.ID || c.Plan.Tenant != tenant || listed[c] {
				d.complain("tenant %d's list has %s (%s), which is a duplicate or not its own", tenant, view.Name, view.ID)
			}
			listed[c] = true
		}
		cursor = list.Next
	}
	for _, c := range d.crawls {
		if c.Plan.Tenant == tenant && c.ID != "" && !listed[c] && !c.Deleted {
			d.complain("tenant %d's list lacks %s (%s)", tenant, c.Plan.Name, c.ID)
		}
	}
	return nil
}

// mostPages is the size up to which an archive is read more than once.
const mostPages = 20_000

// watchArchives downloads running crawls at random. It leaves out big ones, which would soon be all that it did.
func (d *Driver) watchArchives(ctx context.Context) {
	for wait.Sleep(ctx, d.Workload.Watch.Download) {
		var running []*crawl
		for _, c := range d.crawls {
			if s := c.last(); c.Plan.Sampled && s.State != "" && !s.Ended() && s.Saved > 0 && s.Saved < mostPages {
				running = append(running, c)
			}
		}
		if len(running) > 0 {
			attempt, cancel := context.WithTimeout(ctx, patience)
			running[rand.IntN(len(running))].download(attempt, false) // a broken download is allowed, and tells nothing
			cancel()
		}
	}
}

// Holders asks who holds each running crawl, so that the record shows whom a fault is about
// to hit. It returns the workers that hold the group's crawls, or anyone's, once for each partition or root.
func (d *Driver) Holders(ctx context.Context, group string, onlyRoots bool) []string {
	var (
		mu      sync.Mutex
		workers []string
	)
	inParallel(ctx, 64, len(d.crawls), func(ctx context.Context, i int) error {
		if c := d.crawls[i]; c.last().State == record.Running {
			if holders := c.pollHolder(ctx); group == "" || c.Plan.Group == group {
				if onlyRoots {
					holders = holders[:1]
				}
				mu.Lock()
				defer mu.Unlock()
				workers = append(workers, holders...)
			}
		}
		return nil
	})
	return workers
}

// Hurry polls the crawls that these nodes held more often for a while, to time their recovery.
func (d *Driver) Hurry(nodes []string) {
	for _, c := range d.crawls {
		c.hurryIfHeldBy(nodes)
	}
}

// Progress is a glance at a run.
type Progress struct {
	Elapsed                           time.Duration
	Planned, Submitted, Active, Ended int
	Saved                             int64
	Crawls                            []CrawlProgress // those submitted, in order
}

// CrawlProgress is the latest news of one crawl.
type CrawlProgress struct {
	Name, ID, State string
	Weight          int
	record.Progress
}

// Progress sums up the latest answers.
func (d *Driver) Progress() Progress {
	p := Progress{Elapsed: d.now(), Planned: len(d.crawls)}
	for _, c := range d.crawls {
		if s := c.last(); s.State != "" {
			p.Crawls = append(p.Crawls, CrawlProgress{c.Plan.Name, c.id(), s.State, c.Plan.Weight, s.Progress})
			p.Saved += s.Saved
			if s.Ended() {
				p.Ended++
			}
		}
	}
	p.Submitted = len(p.Crawls)
	p.Active = p.Submitted - p.Ended
	return p
}
