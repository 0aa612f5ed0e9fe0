package health

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	// A worker remembers so many sites that answered. One crawl supplies only sitesPerCrawl
	// of them, so that it cannot crowd out its neighbours' sites with ones that it then shuts down.
	// Nor can a tenant with many crawls, since the tenant that has most is the one to make room.
	maxSites      = 8
	sitesPerCrawl = 2
	// So many failures in a row, at more than one host, have a doubt tested at once.
	urgentFailures = 8
	// longestPause is the most that a worker waits before it probes a site again.
	longestPause = time.Minute
)

// A Prober tests the way to a site without making a request. It is a *fetch.Client.
type Prober interface {
	// Probe asks the resolver for the site's name, and then connects to it if asked to.
	Probe(ctx context.Context, origin string, connect bool) error
}

// Web tells a worker that reaches no site from one that was merely sent to dead sites.
//
// A request that gets no answer raises a doubt, and the next answer from any site ends
// it, which on a busy worker takes milliseconds. If none comes, the worker probes sites
// that have answered before, here or on another worker. It reports the web as failing
// only if those do not answer either, or if it knows of none.
type Web struct {
	prober Prober
	log    *slog.Logger
	down   atomic.Bool
	backAt atomic.Pointer[time.Time] // the end of the last outage

	mu     sync.Mutex
	sites  []*site // the latest to be noted comes last
	latest site    // the last that answered this worker
	doubt  *doubt  // nil while nothing is in doubt
	// A probe that gets through costs a site a connection. So those in a row come ever more seldom.
	pause     time.Duration
	reachedAt time.Time
}

// A site is known to have answered.
type site struct {
	origin   string
	tenant   string
	crawl    string     // empty if it answered another worker
	address  netip.Addr // not valid if it is unknown
	answered time.Time
	missed   time.Time // when a probe of it last failed
}

// A doubt is a run of failures that nothing has yet shown to be the sites' own.
type doubt struct {
	first, last time.Time
	// route is set until a site answers. An answer says nothing about the resolver,
	// since names are cached and connections kept, so only a probe clears that.
	route, resolver bool
	host            string   // the first that failed
	hosts           []string // the first few that failed, in requests or in probes
	severalDomains  bool
	symptoms
	failures  int
	urgent    bool          // a partition waits for the outcome
	confirmed bool          // no known site can be reached either
	settled   chan struct{} // closed when the doubt is confirmed or over
}

func (d *doubt) add(host string) {
	if len(d.hosts) < 2*maxSites && !slices.Contains(d.hosts, host) {
		d.hosts = append(d.hosts, strings.Clone(host))
	}
	d.severalDomains = d.severalDomains || crawl.RegisteredDomain(host) != crawl.RegisteredDomain(d.host)
}

// Down reports whether failures should be held against no URL and no host. That takes
// a site that used to answer and one more, or two to which there is no way at all. With less,
// the likelier cause is a dead site, and its crawl has to end.
func (w *Web) Down() bool { return w.down.Load() && !failpoint.On("web-never-down") }

// LatelyDown stays true after an outage for as long as connections that it swallowed can take to time out.
func (w *Web) LatelyDown() bool {
	backAt := w.backAt.Load()
	return w.Down() || backAt != nil && time.Since(*backAt) < fetch.ConnectTimeout
}

// Observe takes the outcome of a request that was not cancelled.
func (w *Web) Observe(tenant, crawl, url string, x *fetch.Exchange, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		w.failed(weburl.Host(url), fetch.CauseOf(err))
		if w.doubt != nil {
			w.doubt.symptoms = symptomsOf(err)
		}
	} else if x.Truncated == "" { // a response that broke off may mark the very moment of a cut
		w.answered(tenant, crawl, weburl.Origin(url), x.IP)
	}
}

// Stuck takes a call of fetch.Request.Stuck. It raises a doubt, and reports true, unless a site has
// answered meanwhile. Without another site to compare with, the likelier cause is a dead one.
func (w *Web) Stuck(url string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.sites) == 0 || time.Since(w.latest.answered) < fetch.StuckAfter {
		return false
	}
	w.failed(weburl.Host(url), fetch.NoAnswer)
	return true
}

func (w *Web) failed(host string, cause fetch.Cause) {
	if cause == fetch.Local || cause == fetch.NoSuchName {
		return
	}
	if w.doubt == nil {
		w.doubt = &doubt{first: time.Now(), host: host, settled: make(chan struct{})}
	}
	d := w.doubt
	d.add(host)
	d.last = time.Now()
	d.failures++
	if d.failures >= urgentFailures && len(d.hosts) > 1 && time.Since(w.reachedAt) > longestPause { // A crawl of dead hosts must not cause many probes.
		d.urgent = true
	}
	d.route, d.resolver = d.route || cause != fetch.ResolverFailed, d.resolver || cause == fetch.ResolverFailed
}

func (w *Web) answered(tenant, crawl, origin string, address netip.Addr) {
	s := w.note(tenant, crawl, origin, time.Now())
	s.address = address
	w.latest, w.pause = *s, 0
	if w.doubt == nil {
		return
	}
	w.doubt.route = false
	if !w.doubt.resolver {
		w.endDoubt()
	}
}

func (w *Web) endDoubt() {
	if w.doubt.confirmed && w.Down() {
		w.backAt.Store(new(time.Now()))
	}
	if !w.doubt.confirmed {
		close(w.doubt.settled)
	} else if len(w.sites) > 0 {
		w.log.Info("this worker reaches the web again")
	}
	w.doubt = nil
	w.publish()
}

func (w *Web) publish() {
	d := w.doubt
	w.down.Store(d != nil && d.confirmed && w.isOutage(d))
}

// note remembers that a site answered at a time.
func (w *Web) note(tenant, crawl, origin string, at time.Time) *site {
	var ofCrawl []int
	for i, s := range w.sites {
		if s.origin == origin {
			s.answered = slices.MaxFunc([]time.Time{s.answered, at}, time.Time.Compare)
			return s
		}
		if s.crawl == crawl {
			ofCrawl = append(ofCrawl, i)
		}
	}
	if len(ofCrawl) == sitesPerCrawl {
		w.sites = slices.Delete(w.sites, ofCrawl[0], ofCrawl[0]+1)
	} else if len(w.sites) == maxSites {
		i := w.oldestOfLargestTenant()
		w.sites = slices.Delete(w.sites, i, i+1)
	}
	s := &site{origin: strings.Clone(origin), tenant: tenant, crawl: crawl, answered: at}
	w.sites = append(w.sites, s)
	return s
}

func (w *Web) oldestOfLargestTenant() int {
	counts, most := map[string]int{}, 0
	for _, s := range w.sites {
		counts[s.tenant]++
		most = max(most, counts[s.tenant])
	}
	return slices.IndexFunc(w.sites, func(s *site) bool { return counts[s.tenant] == most })
}

// Learn takes a site that answered some worker a while ago.
func (w *Web) Learn(origin string, ago time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.note("", "", origin, time.Now().Add(-ago))
}

// share returns a site for the other workers. A worker without fresh news passes on any that it
// knows, so that the cluster keeps several even if all who were answered are restarted.
func (w *Web) share() *wire.SiteAnswer {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.sites) == 0 {
		return nil
	}
	s := &w.latest
	if s.origin == "" || w.doubt != nil && w.doubt.confirmed {
		s = w.sites[rand.N(len(w.sites))]
	}
	return &wire.SiteAnswer{Origin: s.origin, AgoMs: time.Since(s.answered).Milliseconds()}
}

// failing returns the age of a doubt that has been confirmed, or zero.
func (w *Web) failing() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.doubt == nil || !w.doubt.confirmed {
		return 0
	}
	return time.Since(w.doubt.first)
}

// failedHost returns the host at which a confirmed doubt began, or "".
func (w *Web) failedHost() string {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.doubt == nil || !w.doubt.confirmed {
		return ""
	}
	return w.doubt.host
}

// failedElsewhere takes another worker's failedHost, which can be the second host that Down needs.
func (w *Web) failedElsewhere(host string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.doubt != nil && host != "" {
		w.doubt.add(host)
	}
}

// Reachable waits briefly for proof that the worker reaches the web, after a failure that
// Observe was told of. A borrower reports a failure only with that proof, since the holder
// could not tell a cut-off borrower from a dead site.
func (w *Web) Reachable(ctx context.Context) bool {
	w.mu.Lock()
	d := w.doubt
	w.mu.Unlock()
	if d == nil {
		return true
	}
	select {
	case <-d.settled:
	case <-time.After(2 * timing.ProbeAfter):
	case <-ctx.Done():
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.doubt != d && !d.confirmed
}

// Hurry has a doubt tested at once, and reports whether there is one.
func (w *Web) Hurry() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.doubt != nil {
		w.doubt.urgent = true
	}
	return w.doubt != nil
}

// ReachedSince reports whether any site has answered the worker, or taken a probe, since then. If none has, one is
// probed at once, because of a failure at host. A worker that has no other site to try must assume the best.
func (w *Web) ReachedSince(then time.Time, host string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case len(w.sites) == 0, w.latest.answered.After(then), w.reachedAt.After(then):
		return true
	case w.doubt != nil && w.doubt.confirmed:
		return !w.Down()
	}
	w.failed(host, fetch.NoAnswer)
	w.doubt.urgent = true
	return false
}

func (w *Web) run(ctx context.Context) {
	for wait.Sleep(ctx, timing.ProbeAfter/4) {
		d, sites, connect := w.plan(time.Now())
		if d == nil {
			continue
		}
		// A healthy worker should bother only one site. If that is slow to answer, the partitions
		// hold still while all are tried, since they wait only a few seconds before they give a host up.
		reached := w.reachesAny(ctx, sites[:min(1, len(sites))], connect, timing.ProbeAfter/2)
		if !reached && len(sites) > 0 {
			w.down.Store(true)
			reached = w.reachesAny(ctx, sites, connect, timing.ProbeAfter)
		}
		if ctx.Err() != nil {
			d = nil // the probes were cut short, and show nothing
		}
		w.settle(d, sites, reached, connect)
	}
}

// plan returns the doubt, if it is time to test it, and the sites to probe, the latest to
// answer first. One that has failed a probe is left alone for a while, unless it answers again.
func (w *Web) plan(now time.Time) (d *doubt, sites []*site, connect bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	d = w.doubt
	if d == nil || d.route && !(d.urgent && !d.confirmed) && (now.Sub(d.first) < timing.ProbeAfter || now.Sub(w.reachedAt) < w.pause) {
		return nil, nil, false
	}
	if len(w.sites) == 0 && now.Sub(d.last) > longestPause {
		w.endDoubt() // nothing else could end it
		return nil, nil, false
	}
	sites = slices.DeleteFunc(slices.Clone(w.sites), func(s *site) bool {
		return s.missed.After(d.first) && s.missed.After(s.answered) && now.Sub(s.missed) < longestPause
	})
	slices.SortFunc(sites, func(a, b *site) int { return b.answered.Compare(a.answered) })
	return d, sites, d.route
}

func (w *Web) reachesAny(ctx context.Context, sites []*site, connect bool, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var reached atomic.Bool
	var probes sync.WaitGroup
	for _, s := range sites {
		probes.Go(func() {
			if w.prober.Probe(ctx, s.origin, connect) == nil {
				if !failpoint.On("probes-reach-nothing") {
					reached.Store(true)
				}
				cancel()
			}
		})
	}
	probes.Wait()
	return reached.Load()
}

// settle applies the outcome of the probes for a doubt, unless an answer has ended it meanwhile.
func (w *Web) settle(d *doubt, probed []*site, reached, connected bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.publish()
	switch {
	case d == nil || w.doubt != d:
	case !reached:
		for _, s := range probed {
			s.missed = time.Now()
			d.add(weburl.Host(s.origin))
		}
		if !d.confirmed {
			w.log.Warn("this worker reaches no site", "first", d.host, "resolver_failed", d.resolver, "known_sites", len(w.sites))
			d.confirmed = true
			close(d.settled)
		}
	case connected:
		w.reachedAt, w.pause = time.Now(), min(2*max(w.pause, timing.ProbeAfter), longestPause)
		w.endDoubt()
	case d.route: // it came into doubt while the resolver was being probed
		d.resolver = false
	default:
		w.endDoubt()
	}
}
