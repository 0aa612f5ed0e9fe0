package gate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	endless     = 1 << 30
	recallDelay = 250 * ms // of a turn that runs on another worker
	parseTime   = 2 * ms
)

// A site answers after its latency, give or take a quarter.
type site struct {
	latency    time.Duration
	crawlDelay time.Duration // in the answer to each holding's first request
	retryAfter time.Duration
	refuses    float64 // the part of its answers that carry retryAfter
	policy     HostPolicy
	address    string  // none if it is exempt
	server     *server // nil if it bears any load
	noise      float64 // the standard deviation of the logarithm of its latency, beyond that quarter
	forbids    bool    // its robots.txt forbids everything
	bans       float64 // the part of its answers that are 403
	steady     bool    // its latency is always the same
	// shape may change the time that it takes for a page or a file, of which its crawl has had so many.
	shape func(work time.Duration, page bool, fetched int) time.Duration
}

// A server works on one request for each core, and the rest queue. Beyond its limit of
// requests a second, if it has one, it answers 429.
type server struct {
	cores  []time.Duration // when each is free
	limit  int             // of requests a second; negative if it refuses all
	starts []time.Duration // of the requests that it took in the last second
}

func (v *server) answer(now, work time.Duration) (latency time.Duration, overloaded bool) {
	if v == nil {
		return work, false
	}
	v.starts = slices.DeleteFunc(v.starts, func(start time.Duration) bool { return start+second <= now })
	if v.limit != 0 && len(v.starts) >= v.limit {
		return work, true
	}
	v.starts = append(v.starts, now)
	if len(v.cores) == 0 {
		return work, false
	}
	i := slices.Index(v.cores, slices.Min(v.cores))
	v.cores[i] = max(v.cores[i], now) + work
	return v.cores[i] - now, false
}

// A request is one line of the sites' log.
type request struct {
	host, crawl        string
	start, end         time.Duration
	crawlDelay         time.Duration
	retryAfter         time.Duration
	robots             bool
	overloaded         bool
	page, refused, cut bool
	embedder           string
	shortest, delay    time.Duration // the rests that its turn allowed
}

type simCrawl struct {
	Policy
	hosts  []string
	pages  int  // at each host
	chain  bool // each page reveals only the next
	seeded bool // the page after robots.txt reveals all the others
	// embedder is the host whose pages embed all that it fetches, if any. Such a crawl does
	// not count robots.txt among its pages.
	embedder string
	sites    int // unless zero, so many sites take turns at being that

	embedDelay time.Duration // zero means its Delay
	embeds     int           // that each page reveals at its host; they count among the pages
	forbidden  bool          // each of its requests gets 403

	owner *wire.Owner
	hangs time.Duration // each of its requests takes this much longer
	// banned is the Retry-After that each of its requests gets, if any.
	banned time.Duration

	pooled    bool // see Table.Pool
	throttled bool // it wants its hosts but takes no turn
	starved   bool // it takes turns but gets no slot

	name    string
	arrived time.Duration
	fetched map[string]int
	cuts    map[string]int // of the next page at each host
	owed    map[string]int // embeds
	token   int64
	holding *holding
}

func (c *simCrawl) finished() bool {
	return !slices.ContainsFunc(c.hosts, func(host string) bool { return c.fetched[host] < c.pages })
}

func (c *simCrawl) shortestRest() time.Duration { return min(cmp.Or(c.embedDelay, c.Delay), c.Delay) }

// A holding plays a partition: one crawl's table on one worker.
type holding struct {
	*sim
	crawl         *simCrawl
	worker        *worker
	table         *Table
	visits        []*visit
	onTurns       map[string]int
	embedsOnTurns map[string]int
	crawlDelay    map[string]time.Duration // present once robots.txt is read
	closing       bool
	closed        bool
	alarm         alarm
}

type visit struct {
	turn     *Turn
	made     int
	embeds   int // that it has yet to fetch
	lastEnd  time.Time
	pageEnd  time.Duration
	open     *request
	remote   bool
	recalled bool
	over     bool
}

func (s *sim) addSite(name string, site site) {
	s.sites[name] = &site
	s.leader().gate.SetHostPolicy(s.time(), name, site.policy)
}

// add starts a crawl, on each worker in turn.
func (s *sim) add(c simCrawl) *simCrawl {
	c.name, c.arrived, c.fetched = cmp.Or(c.name, fmt.Sprint("crawl", len(s.crawls))), s.now, map[string]int{}
	c.cuts, c.owed = map[string]int{}, map[string]int{}
	if len(s.tenants) > 0 {
		c.owner = &wire.Owner{Tenant: s.tenants[len(s.crawls)%len(s.tenants)], TotalWeight: 10}
	}
	s.hold(&c, s.workers[len(s.crawls)%len(s.workers)])
	s.crawls = append(s.crawls, &c)
	return &c
}

func (s *sim) hold(c *simCrawl, w *worker) {
	c.token++
	h := &holding{sim: s, crawl: c, worker: w, onTurns: map[string]int{}, embedsOnTurns: map[string]int{}, crawlDelay: map[string]time.Duration{}}
	h.table = w.agent.Open(c.name, c.token, c.Policy, func() { s.set(&h.alarm, 0, h.pump) })
	h.table.SetOwner(c.owner)
	h.table.AllowScouts()
	if s.quickStarts && c.token == 1 {
		h.table.Start(func(host string) {
			s.after(s.between(0, 20*ms), func() { h.table.LookedUp(h.time(), host, s.sites[host].address) })
		})
	}
	if c.pooled {
		h.table.Pool()
	}
	if c.embedDelay > 0 {
		h.table.SetEmbedDelay(h.time(), c.embedDelay)
	}
	if i := slices.IndexFunc(s.log, func(r *request) bool { return r.crawl == c.name }); i >= 0 && RestsLong(c.Delay) {
		h.table.AssumeEnd(h.time())
	}
	c.holding, w.held = h, append(w.held, h)
	for _, host := range c.hosts {
		h.table.Embedded(h.time(), host, c.embedder, false)
		h.announce(host)
	}
	s.every(heartbeat, func() bool {
		if c.finished() {
			h.close()
		}
		return !h.stopped()
	})
}

// move gives a crawl a new holder after the gap. The old one notices after the overlap.
func (s *sim) move(c *simCrawl, gap, overlap time.Duration) {
	old := c.holding
	s.after(overlap, old.close)
	s.after(gap, func() {
		if c.holding == old {
			s.hold(c, pick(s, s.workers...))
		}
	})
}

func (h *holding) time() time.Time { return h.timeAt(h.worker) }
func (h *holding) stopped() bool   { return h.worker.dead || h.closed }

func (h *holding) announce(host string) {
	urls := h.crawl.pages - h.crawl.fetched[host]
	if _, read := h.crawlDelay[host]; h.crawl.chain || !read || h.crawl.seeded && h.crawl.fetched[host] < 2 {
		urls = min(urls, 1)
	}
	if !h.stopped() {
		h.table.Want(h.time(), host, urls-h.onTurns[host], h.embedsWaiting(host))
	}
}

func (h *holding) embedsWaiting(host string) int {
	if h.crawl.embedder != "" {
		return endless
	}
	return max(h.crawl.owed[host]-h.embedsOnTurns[host], 0)
}

func (h *holding) pump() {
	if h.stopped() {
		return
	}
	for _, turn := range h.table.Recalled() {
		h.recall(h.visits[slices.IndexFunc(h.visits, func(v *visit) bool { return v.turn == turn })])
	}
	for !h.closing && !h.crawl.throttled {
		turn, next := h.table.Next(h.time())
		if turn == nil {
			if !next.IsZero() {
				h.set(&h.alarm, next.Sub(h.time()), h.pump)
			}
			return
		}
		h.begin(turn)
	}
}

func (h *holding) begin(turn *Turn) {
	v := &visit{turn: turn, remote: h.chance(h.remote) && !turn.Provisional}
	h.visits = append(h.visits, v)
	h.onTurns[turn.Host] += turn.Requests
	if v.embeds = min(h.embedsWaiting(turn.Host), turn.Requests); turn.EmbedsOnly {
		v.embeds = turn.Requests
	}
	h.embedsOnTurns[turn.Host] += v.embeds
	h.table.Prolong(turn, h.crawl.cuts[turn.Host])
	if !h.prepare(v) {
		return
	}
	var wait time.Duration
	if v.remote {
		wait = h.between(0, 700*ms)
	} else if h.late > 0 {
		wait = h.between(0, h.late)
	}
	if d := h.crawlDelay[turn.Host]; d > turn.EmbedDelay { // the table had forgotten the host
		h.table.SetCrawlDelay(h.time(), turn.Host, d)
		h.end(v)
	} else if !h.crawl.starved {
		h.after(wait, func() { h.fetch(v) })
	}
}

// prepare does what comes before a turn's first request, and reports whether there is one.
func (h *holding) prepare(v *visit) bool {
	host := v.turn.Host
	site := h.sites[host]
	if v.turn.Locate && site.address != "" {
		h.after(h.between(0, 20*ms), func() {
			if !v.over && !h.stopped() {
				h.table.Located(h.time(), host, site.address)
				h.end(v)
			}
		})
		return false
	}
	if v.turn.Scout {
		h.end(v)
		return false
	}
	if h.crawl.embedder == "" {
		return true
	}
	_, read := h.crawlDelay[host]
	if !read && h.table.OthersRobots(h.time(), host, host) != nil {
		h.crawlDelay[host], read = site.crawlDelay, true
	}
	if read && site.forbids {
		h.crawl.fetched[host] = h.crawl.pages
		h.table.Embedded(h.time(), host, h.crawl.embedder, false)
		h.end(v)
	}
	return !v.over
}

// answered tells the table what a partition would of a response.
func (h *holding) answered(r *request) {
	if r.overloaded || !r.robots {
		kind := wire.Answer_FILE
		if r.page {
			kind = wire.Answer_PAGE
		}
		h.table.Answered(h.time(), r.host, r.end-r.start, kind, r.overloaded)
	}
	if r.refused {
		h.table.RestInFull(h.time(), r.host)
	}
	switch {
	case r.overloaded:
	case h.crawl.embedder == "":
		h.crawl.fetched[r.host]++
		if r.page && h.crawl.embeds > 0 {
			h.crawl.owed[r.host] += h.crawl.embeds
			h.after(parseTime, func() { h.announce(r.host) })
		}
	case r.robots:
		h.table.OfferRobots(h.time(), r.host, &wire.RobotsRules{Origin: r.host, ExpiresUnix: h.time().Add(24 * time.Hour).Unix()})
	default:
		h.crawl.fetched[r.host]++
		h.after(parseTime, func() { h.table.Embedded(h.time(), r.host, r.embedder, true) }) // so after the turn's end
	}
}

func (h *holding) recall(v *visit) {
	stop := func() {
		if v.turn.Cut && !h.bug.keepRequests && v.open != nil && !h.stopped() {
			v.open.cut, v.open.end, v.open, v.lastEnd = true, h.now, nil, h.time()
			v.turn.Took(unknown, true)
			h.crawl.cuts[v.turn.Host]++
		}
		if v.recalled = true; v.open == nil {
			h.end(v)
		}
	}
	if v.remote {
		h.after(h.between(0, recallDelay), stop)
	} else {
		stop()
	}
}

func (h *holding) fetch(v *visit) {
	if v.over || h.stopped() {
		return
	}
	host := v.turn.Host
	site := h.sites[host]
	work := h.between(site.latency*3/4, site.latency*5/4)
	if site.steady {
		work = site.latency
	}
	if site.noise > 0 {
		work = scale(work, math.Exp(site.noise*(h.rng.NormFloat64()-site.noise/2)))
	}
	if site.shape != nil {
		work = site.shape(work, v.embeds == 0, h.crawl.fetched[host])
	}
	latency, overloaded := site.server.answer(h.now, work)
	latency += h.crawl.hangs
	_, read := h.crawlDelay[host]
	r := &request{host: host, crawl: h.crawl.name, start: h.now, end: h.now + latency, robots: !read, overloaded: overloaded}
	r.page, r.refused, r.embedder = v.embeds == 0 && read, overloaded || h.crawl.forbidden || site.bans > 0 && h.chance(site.bans), h.crawl.embedder
	if h.crawl.sites > 0 {
		r.embedder = fmt.Sprintf("site%d.test", len(h.log)%h.crawl.sites)
	}
	r.shortest, r.delay = v.turn.EmbedDelay, v.turn.Delay
	v.open, h.log = r, append(h.log, r)
	h.after(latency, func() {
		if h.stopped() || v.open != r {
			return
		}
		v.open, v.lastEnd = nil, h.time()
		delete(h.crawl.cuts, host)
		v.made++
		h.onTurns[host]--
		if v.embeds > 0 {
			v.embeds, h.embedsOnTurns[host], h.crawl.owed[host] = v.embeds-1, h.embedsOnTurns[host]-1, max(h.crawl.owed[host]-1, 0)
		} else if r.page {
			v.pageEnd = h.now
		}
		if v.turn.Took(latency, v.pageEnd > 0); r.refused {
			v.turn.Took(unknown, true)
		}
		h.answered(r)
		h.table.Observe(h.time(), host, latency)
		if _, read := h.crawlDelay[host]; !read && !overloaded {
			r.crawlDelay, h.crawlDelay[host] = site.crawlDelay, site.crawlDelay
			h.table.SetCrawlDelay(h.time(), host, site.crawlDelay)
		}
		if h.chance(site.refuses) || h.crawl.banned > 0 {
			r.retryAfter, v.recalled = max(site.retryAfter, h.crawl.banned), true
			h.table.RetryAfter(h.time(), host, h.time().Add(r.retryAfter))
		}
		rest := Rest(latency, v.turn.EmbedDelay, v.turn.Delay)
		if v.embeds == 0 && v.pageEnd > 0 {
			rest = max(rest, v.pageEnd+v.turn.Delay-h.now)
		}
		if v.recalled || v.made == v.turn.Requests || r.refused && !r.overloaded {
			h.end(v)
		} else {
			h.after(rest, func() { h.fetch(v) })
		}
	})
}

func (h *holding) end(v *visit) {
	if v.over || h.stopped() {
		return
	}
	v.over = true
	host := v.turn.Host
	h.visits = without(h.visits, v)
	h.onTurns[host] -= v.turn.Requests - v.made
	h.embedsOnTurns[host] -= v.embeds
	if h.crawl.chain || h.crawl.seeded && h.crawl.fetched[host] == 2 {
		h.after(parseTime, func() { h.announce(host) })
	} else {
		h.announce(host)
	}
	h.table.End(h.time(), v.turn, v.lastEnd)
	if h.closing {
		h.close()
	}
	h.set(&h.alarm, 0, h.pump)
}

func (h *holding) close() {
	if !h.closing {
		h.closing = true
		for _, v := range slices.Clone(h.visits) {
			h.recall(v)
		}
	}
	if len(h.visits) == 0 && !h.stopped() {
		h.closed = true
		h.table.Close(h.time())
	}
}

// abort is what the sites see of a worker's death.
func (h *holding) abort() {
	for _, v := range h.visits {
		if v.open != nil {
			v.open.cut, v.open.end = true, min(v.open.end, h.now)
		}
	}
}
