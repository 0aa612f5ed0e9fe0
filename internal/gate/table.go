package gate

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// warmFor is how long after a response its connection is likely still open.
	warmFor = 5 * time.Second
	// coldEvery says that one turn in so many goes to the host that has waited
	// longest, although a warm one is ready.
	coldEvery = 4
	// maxIdle bounds the hosts that an agent remembers only for their rests, for all of one tenant's tables,
	// closed ones included. A tenant that reaches it, by long delays on very many hosts, waits for some to end.
	// A crawl's own rests can last for a day, so crawls with such delays stop at half the bound, and leave the rest to the others.
	maxIdle = 100_000
)

// Policy is what a crawl asks of each host.
type Policy struct {
	Weight      int
	Connections int
	Delay       time.Duration
}

// A Table holds one crawl's hosts, ordered by their next allowed request.
type Table struct {
	agent  *Agent
	id     int64
	crawl  string
	token  int64
	wake   func()
	lookUp func(host string)                    // see Start
	expect func(host string, next Announcement) // see Announce

	owner  *wire.Owner
	weight int
	limits limits
	closed bool

	embedDelay time.Duration // as it was set, which may exceed the delay
	assumedEnd instant       // see AssumeEnd
	lastEnd    instant       // at any host

	ignoresRobots bool
	pooled        bool // see Pool
	allowsScouts  bool // see AllowScouts
	hasLocated    bool // some host has had an address

	entries        map[string]*entry
	paces          map[string]*pace               // of the hosts that have refused or forbidden requests
	active         map[*entry]struct{}            // those with a turn open
	idle           *int                           // what those with neither URLs nor turns count towards maxIdle
	ticketed       queue[entry]                   // shared hosts, by their first ticket
	warm           queue[entry]                   // exclusive hosts used lately, by when they are ready
	cold           queue[entry]                   // the other hosts that have URLs, likewise
	warmRun        int                            // turns since the last cold one
	recalled       []*Turn                        // not yet returned by Recalled
	othersFailures map[string]*wire.RobotsFailure // not yet returned by OthersFailures

	demand  microslots    // the sum over its entries
	latency time.Duration // a moving mean over all hosts; zero before the first response
}

// SetPolicy changes the crawl's weight and politeness. Turns that the new
// politeness would not have allowed are recalled.
func (t *Table) SetPolicy(now time.Time, p Policy) {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	t.setLimits(at, max(p.Weight, 1), newLimits(p.Connections, p.Delay, t.embedDelay))
}

// SetEmbedDelay allows short rests, of at least d. Until it is called, every rest is the policy's delay.
func (t *Table) SetEmbedDelay(now time.Time, d time.Duration) {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	t.embedDelay = d
	t.setLimits(at, t.weight, newLimits(t.limits.connections, t.limits.delay, d))
}

func (t *Table) setLimits(at instant, weight int, l limits) {
	if weight == t.weight && l == t.limits {
		return
	}
	old := t.limits
	t.weight, t.limits = weight, l
	for _, e := range t.sorted() {
		if l != old {
			e.stop()
		}
		if l != old || !e.exclusive {
			t.agent.post(e)
		}
		e.settle(at)
	}
}

// SetOwner names the tenant that pays for the crawl, or changes its total weight. The first call must come
// before the table has hosts. A table without an owner has bounds of its own, as the operator's crawls do.
func (t *Table) SetOwner(owner *wire.Owner) {
	a := t.agent
	a.mu.Lock()
	defer a.mu.Unlock()
	t.owner = owner // The gate hears of it with the next report, and each turn at a shared host makes one.
	if owner != nil {
		t.idle = cmp.Or(a.idle[owner.Tenant], t.idle)
		a.idle[owner.Tenant] = t.idle
	}
}

// SetIgnoresRobots says whether the crawl ignores robots.txt. If so, the gate no longer takes its word for the Crawl-delay
// of any host that it claims, also if another holder read that, or another gate was told of it.
func (t *Table) SetIgnoresRobots(ignores bool) {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	if ignores == t.ignoresRobots {
		return
	}
	t.ignoresRobots = ignores
	for _, e := range t.sorted() {
		t.agent.post(e)
	}
}

// Want says how many URLs wait for a turn at host, not counting those on turns.
// The first embeds of them are no pages. Next lowers both numbers by the Requests of each turn that it returns.
func (t *Table) Want(now time.Time, host string, urls, embeds int) {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	if t.closed || urls <= 0 && t.entries[host] == nil {
		return
	}
	e := t.entry(host)
	if e.urls == 0 {
		e.since = at
	}
	if e.embeds == 0 && embeds > 0 {
		e.letEmbedsIn()
	}
	e.urls, e.embeds = max(urls, 0), max(min(embeds, urls), 0)
	e.settle(at)
}

// Next returns a turn that may begin now. Otherwise it returns when to ask again,
// or the zero time to wait for wake.
func (t *Table) Next(now time.Time) (turn *Turn, next time.Time) {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	t.agent.runTimers(at) // Tick's caller may be stuck in a call, and a stale ticket must not be used
	for {
		q := t.choose(at)
		if q.next() == never {
			return nil, time.Time{}
		}
		if q.next() > at {
			return nil, t.agent.clock.time(q.next())
		}
		if q == &t.cold && t.remembersTooMany() {
			return nil, now.Add(maxTick)
		}
		if turn := q.first().begin(at); turn != nil {
			t.warmRun++
			if q == &t.cold {
				t.warmRun = 0
			}
			return turn, time.Time{}
		}
	}
}

func (t *Table) remembersTooMany() bool {
	return *t.idle >= maxIdle || *t.idle >= maxIdle/2 && t.limits.delay > maxOwnRest
}

// NextAt returns when Next will have a turn, or the zero time if that takes a wake.
func (t *Table) NextAt(now time.Time) time.Time {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	if next := t.choose(at).next(); next != never {
		return t.agent.clock.time(max(next, at))
	}
	return time.Time{}
}

// choose returns the queue to serve now or, if none is ready, the first that will
// be. Tickets come first, since other crawls wait behind them.
func (t *Table) choose(at instant) *queue[entry] {
	for t.warm.next() <= at && !t.warm.first().warm(at) {
		t.cold.put(&t.warm.first().place, t.warm.next())
	}
	ticketed, warm, cold := t.ticketed.next(), t.warm.next(), t.cold.next()
	switch {
	case ticketed <= max(at, min(warm, cold)):
		return &t.ticketed
	case warm <= at && (t.warmRun < coldEvery-1 || t.remembersTooMany()), warm <= cold && cold > at:
		return &t.warm
	}
	return &t.cold
}

// End closes a turn. lastEnd is when its last request ended, at the latest, or
// the zero time if it made none. URLs that it did not use must be wanted again.
func (t *Table) End(now time.Time, turn *Turn, lastEnd time.Time) {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	e := turn.entry
	if e == nil {
		return
	}
	var ended instant
	if !lastEnd.IsZero() {
		ended = t.agent.clock.instant(lastEnd)
	}
	if turn.recalled {
		t.recalled = without(t.recalled, turn)
	}
	e.end(at, turn, ended)
}

// Observe records how long a request to host was open.
func (t *Table) Observe(now time.Time, host string, latency time.Duration) {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	latency = max(latency, time.Microsecond)
	t.latency = blend(t.latency, latency, 16)
	if e := t.entries[host]; e != nil {
		e.latency = blend(e.latency, latency, 4)
		e.settle(at)
	}
}

// Recalled returns the open turns that must make no further request: once each, and again if they are cut.
func (t *Table) Recalled() []*Turn {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	turns := t.recalled
	t.recalled = nil
	for _, turn := range turns {
		turn.Cut = turn.cut
	}
	return turns
}

// SetCrawlDelay records a Crawl-delay from a robots.txt of host, and recalls the
// turns that it forbids. The longest one counts. A table forgets a host that has
// been idle for some seconds, so call this whenever a turn relies on rules that
// have a Crawl-delay; repeating it costs nothing.
func (t *Table) SetCrawlDelay(now time.Time, host string, d time.Duration) {
	if d <= 0 {
		return
	}
	t.edit(now, host, func(e *entry, _ instant) {
		if d <= e.crawlDelay {
			return
		}
		old := e.limits()
		e.crawlDelay = d
		if e.limits().tighter(old) {
			e.stop()
		}
		t.agent.post(e)
	})
}

// ForgetCrawlDelay takes back the crawl's Crawl-delay for host, because the site has lowered it
// or the crawl no longer obeys it. One that another crawl has read stays in force.
func (t *Table) ForgetCrawlDelay(now time.Time, host string) {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	if e := t.entries[host]; e != nil && e.crawlDelay > 0 {
		e.crawlDelay = 0
		t.agent.post(e)
		e.settle(at)
	}
}

// RetryAfter keeps every crawl away from host until then, and recalls the turns there.
func (t *Table) RetryAfter(now time.Time, host string, until time.Time) {
	if !until.After(now) {
		return
	}
	t.edit(now, host, func(e *entry, _ instant) {
		e.ownRetryAt = max(e.ownRetryAt, t.agent.clock.instant(until))
		e.retryAt = max(e.retryAt, e.ownRetryAt)
		e.stop()
		t.agent.post(e)
	})
}

// Close gives up the table's hosts. No request may be open. The
// agent remembers their rests for the crawl's next table, wherever that is, for up to a minute of the crawl's own delay.
func (t *Table) Close(now time.Time) {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	t.closed, t.limits = true, t.limits.atGate()
	for _, e := range t.sorted() {
		e.urls, e.embeds = 0, 0
		for len(e.turns) > 0 { // A panic can leave one, which would keep its host from everybody.
			e.end(at, e.turns[0], at)
		}
		e.settle(at)
	}
	if len(t.entries) == 0 {
		delete(t.agent.tables, t.id)
	}
}

// edit changes a host's entry, unless the table is closed.
func (t *Table) edit(now time.Time, host string, change func(e *entry, at instant)) {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	if !t.closed {
		e := t.entry(host)
		change(e, at)
		e.settle(at)
	}
}

func (t *Table) entry(host string) *entry {
	e := t.entries[host]
	if e == nil {
		// The name may be part of a URL, which should not be kept alive.
		e = &entry{table: t, host: strings.Clone(host), cap: unlimited(), pace: t.paces[host], unscouted: t.needsScout()}
		e.place.owner, e.timer.owner = e, e
		t.entries[e.host] = e
		e.lookUpFirst()
	}
	return e
}

// forget drops an entry that the gate knows to be gone.
func (t *Table) forget(e *entry) {
	delete(t.entries, e.host)
	e.timer.leave() // Another crawl's Retry-After may have set it, and it must not bring the entry back.
	if e.idle {
		*t.idle--
	}
	if t.closed && len(t.entries) == 0 {
		delete(t.agent.tables, t.id)
	}
}

// sorted returns the entries in an order that a seeded run can repeat.
func (t *Table) sorted() []*entry {
	return slices.SortedFunc(maps.Values(t.entries), func(a, b *entry) int { return strings.Compare(a.host, b.host) })
}

func (t *Table) encode() *wire.GateTable {
	return &wire.GateTable{
		Id: t.id, Crawl: t.crawl, Token: t.token, Owner: t.owner, Weight: int32(t.weight),
		Connections: int32(t.limits.connections), Delay: int64(t.limits.atGate().delay), EmbedDelay: int64(t.limits.atGate().embedDelay),
		IgnoresRobots: t.ignoresRobots, Pooled: t.pooled, Starting: t.starting(),
	}
}

func without[T comparable](s []T, x T) []T {
	if i := slices.Index(s, x); i >= 0 {
		return slices.Delete(s, i, i+1)
	}
	return s
}
