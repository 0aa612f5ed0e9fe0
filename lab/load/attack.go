package load

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

const (
	attackersAtOnce = 96
	// seedBytes leave room in a request's megabyte for the rest of it.
	seedBytes = 1_000_000
)

type object = map[string]any

// An attack submits crawls as fast as it is answered, and repeats those that are refused for now.
type attack struct {
	driver *Driver
	plan   workload.Attack
	victim string // a URL at the port that it has blocked, if any
	mend   func() // unblocks that

	mu sync.Mutex
	record.Attack
}

// submission returns the attack's nth request, or nil if there is no such attack. Where
// the plain form of an attack is refused outright, every other request is the worst that is not.
func (a *attack) submission(n int) object {
	site := web.Site{Name: fmt.Sprint(a.plan.Name[:1], len(a.plan.Name), "x", n), Port: a.driver.Workload.Port, LatencyMS: 500}
	front, bold := site.Graph().URL(web.Seed), object{"delay_ms": 0, "connections": 64}
	switch a.plan.Name {
	case "seed-hosts": // a national crawl, in pieces
		return object{"seeds": fill(func(i int) string { return site.Graph().URL(web.NewRef(web.Page, i, 0)) })}
	case "large-patterns": // that compile to megabytes
		class := []string{`\pL`, `[acegikmoqsuwyACEGIKMOQSUWY02468]`}[n%2]
		patterns := slices.Repeat([]string{fmt.Sprintf("^%d%s{900}$", n, class)}, 50)
		return object{"seeds": []string{front}, "scope": object{"include": patterns, "exclude": patterns[1:]}, "politeness": bold}
	case "slow-patterns": // that take a second over each seed
		seeds := fill(func(i int) string { return fmt.Sprint(front, i, "?", strings.Repeat("x", 1950)) })
		return object{"seeds": seeds, "scope": object{"exclude": slices.Repeat([]string{`(.?){1000}#`}, 12)}, "politeness": bold}
	case "slow-parsing":
		wide := []string{strings.Repeat(`\x{42}-\x{1E942}`, 250), strings.Repeat(`A-\777`, 680)}[n%2]
		patterns := slices.Repeat([]string{"(?i)[" + wide + "]"}, 16)
		return object{"seeds": []string{front}, "scope": object{"include": patterns, "exclude": patterns}}
	case "idle-crawls":
		return object{"seeds": []string{front}, "politeness": object{"delay_ms": 86_400_000}}
	case "dead-port": // of the victim's host
		return object{"seeds": []string{a.victim, a.victim + "again"}, "politeness": object{"delay_ms": 0}}
	case "large-bodies":
		site.Kind, site.KB, site.Pages = web.Huge, 50_000, 1000
		return object{"seeds": []string{site.Graph().URL(web.Seed)}, "politeness": object{"delay_ms": 0, "connections": 4}}
	case "crawl-delays": // on endless host names
		site.Hosts, site.Pages, site.KB, site.LatencyMS, site.CrawlDelayS = 1_000_000, 1, 1, 5, 1
		return object{"seeds": []string{site.Graph().URL(web.Seed)}, "scope": object{"kind": "domain"}}
	}
	return nil
}

// fill returns as many seeds as fit in a request.
func fill(seed func(i int) string) (seeds []string) {
	for bytes := 0; bytes < seedBytes; bytes += len(seeds[len(seeds)-1]) + len(`"",`) {
		seeds = append(seeds, seed(len(seeds)))
	}
	return seeds
}

func (d *Driver) prepareAttacks() (err error) {
	for _, plan := range d.Workload.Attacks {
		a := &attack{driver: d, plan: plan, mend: func() {}, Attack: record.Attack{Name: plan.Name, Answers: map[int]int{}, States: map[string]int{}}}
		if plan.Name == "" || a.submission(0) == nil {
			return fmt.Errorf("no attack is called %q", plan.Name)
		}
		if i := slices.IndexFunc(d.crawls, func(c *crawl) bool { return c.Plan.Group == plan.Group }); i >= 0 {
			a.victim, a.mend, err = d.crawls[i].Plan.Site.BlockPort()
		}
		if err != nil {
			return err
		}
		d.attacks = append(d.attacks, a)
	}
	return nil
}

func (d *Driver) attackersToken() string { return d.tenants[d.Workload.Tenants.AttackerNumber()] }

func (a *attack) run(ctx context.Context) {
	// It has a client of its own, so that its failures make nobody else shun a coordinator.
	own := newClient(a.driver.API)
	defer own.others.CloseIdleConnections()
	var calls errgroup.Group
	calls.SetLimit(attackersAtOnce)
	wait.Sleep(ctx, a.plan.At-a.driver.now())
	for n := 0; n < a.plan.Count && ctx.Err() == nil; n++ {
		body := a.submission(n)
		body["name"] = a.plan.Name
		calls.Go(func() error {
			for a.submit(ctx, own, body) == http.StatusTooManyRequests && wait.Sleep(ctx, jitter(time.Second)) {
			}
			return nil
		})
	}
	calls.Wait()
}

func (a *attack) submit(ctx context.Context, own *client, body object) (status int) {
	response, err := own.open(ctx, own.others, own.pick(), request{method: http.MethodPost, path: "/v1/crawls", token: a.driver.attackersToken(), body: body})
	if err == nil {
		status = response.StatusCode
		response.Body.Close()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.Answers[status]++
	return status
}

// endAttacks notes what has become of the attacks' crawls, and cancels them.
func (d *Driver) endAttacks(ctx context.Context) error {
	var ids []string
	for cursor, more := "", len(d.attacks) > 0; more; more = cursor != "" {
		var list listView
		r := listRequest(d.Token, cursor, 100)
		r.kind, r.path = "attack", r.path+"&brief=true"
		if a := d.persist(ctx, r, &list); a.status != 200 {
			return fmt.Errorf("list the attacker's crawls: status %d: %s", a.status, a.body)
		}
		for _, view := range list.Crawls {
			if i := slices.IndexFunc(d.attacks, func(a *attack) bool { return a.Name == view.Name }); i >= 0 {
				a := d.attacks[i]
				a.Crawls, ids = append(a.Crawls, view.ID), append(ids, view.ID)
				a.States[strings.TrimSpace(view.State+" "+view.Reason)]++
			}
		}
		cursor = list.Next
	}
	for _, a := range d.attacks {
		defer a.mend()
	}
	return inParallel(ctx, attackersAtOnce, len(ids), func(ctx context.Context, i int) error {
		d.persist(ctx, request{kind: "attack", method: http.MethodPost, path: "/v1/crawls/" + ids[i] + "/cancel", token: d.Token}, new(crawlView))
		return nil
	})
}
