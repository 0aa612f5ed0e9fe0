package gate

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// crawlDelayMemory is how long a Crawl-delay is believed without a word from a
// crawl that has read it. It is renewed half way.
const crawlDelayMemory = 10 * time.Minute

// HostPolicy is the operator's cap on the load of one host, whatever its crawls
// ask for. A zero field caps nothing.
type HostPolicy struct {
	Connections int
	Delay       time.Duration
}

// A Note is what a site has asked for, in the form that outlives a leader.
type Note struct {
	Host       string
	CrawlDelay time.Duration
	Embargo    time.Time // Retry-After
	Expires    time.Time // after this the note can be deleted
}

// A slowdown is a Note in force.
type slowdown struct {
	crawlDelay time.Duration
	delayUntil instant
	readers    int // claims whose crawls have read the Crawl-delay themselves
	embargo    instant
}

// SetHostPolicy caps a host, also if it is on charter. The zero policy lifts the cap.
func (g *Gate) SetHostPolicy(now time.Time, name string, p HostPolicy) {
	l := newLimits(cmp.Or(p.Connections, maxConnections), p.Delay)
	if g.policies[name] = l; l == unlimited() {
		delete(g.policies, name)
	}
	if h := g.hosts[name]; h != nil {
		h.recap = true
		g.touch(h)
		g.settleTouched(g.clock.instant(now))
	}
}

// Notes returns the notes that have changed since the last call. The caller
// writes each to the ledger in place of its host's earlier one.
func (g *Gate) Notes() []Note {
	notes := slices.SortedFunc(maps.Values(g.notes), func(a, b Note) int { return strings.Compare(a.Host, b.Host) })
	clear(g.notes)
	return notes
}

// Restore puts in force the notes that earlier gates left in the ledger.
func (g *Gate) Restore(now time.Time, notes []Note) {
	at := g.clock.instant(now)
	for _, n := range notes {
		if !n.Expires.After(now) {
			continue
		}
		h := g.host(n.Host)
		s := h.slowdown()
		if n.Embargo.After(now) {
			s.embargo = max(s.embargo, g.clock.instant(n.Embargo))
		}
		if n.CrawlDelay > s.crawlDelay {
			s.crawlDelay, s.delayUntil = n.CrawlDelay, g.clock.instant(n.Expires)
		}
		h.recap = true
		g.touch(h)
	}
	g.settleTouched(at)
}

func (h *host) slowdown() *slowdown {
	if h.slow == nil {
		h.slow = &slowdown{}
	}
	return h.slow
}

func (h *host) embargo() instant {
	if h.slow == nil {
		return 0
	}
	return h.slow.embargo
}

// cap is what the operator and the site's Crawl-delay allow.
func (g *Gate) cap(h *host) limits {
	l, ok := g.policies[h.name]
	if !ok {
		l = unlimited()
	}
	if h.slow != nil {
		l = l.withCrawlDelay(h.slow.crawlDelay)
	}
	return l
}

// learn takes a Crawl-delay or Retry-After from a report.
func (g *Gate) learn(at instant, c *claim, r *wire.GateReport) {
	h := c.host
	if d := time.Duration(r.CrawlDelay); d > 0 {
		s := h.slowdown()
		if !c.learned {
			c.learned = true
			s.readers++
		}
		if d > s.crawlDelay {
			s.crawlDelay, s.delayUntil = d, at+crawlDelayMemory
			h.recap = true
			g.note(h)
		}
	}
	g.embargo(at, h, time.Duration(r.Hold))
}

// Embargo keeps every crawl away from a host for d, as Retry-After asks, and recalls
// the turns there. It takes anybody's word: the table whose request was refused may
// never hear of it.
func (g *Gate) Embargo(now time.Time, name string, d time.Duration) {
	at, h := g.clock.instant(now), g.host(name)
	g.embargo(at, h, d)
	g.touch(h)
	g.settleTouched(at)
}

func (g *Gate) embargo(at instant, h *host, d time.Duration) {
	// The margin keeps an embargo that is reported again, later by its time in
	// transit, from counting as news.
	if d > 0 && at+d > h.embargo() {
		h.slowdown().embargo = at + d + lead
		h.stop = true
		g.note(h)
	}
}

func (g *Gate) note(h *host) {
	s := h.slow
	n := Note{Host: h.name, CrawlDelay: s.crawlDelay, Expires: g.clock.time(max(s.embargo, s.delayUntil))}
	if s.embargo > 0 {
		n.Embargo = g.clock.time(s.embargo)
	}
	g.notes[h.name] = n
}

// remember renews or ends a host's slowdown, and returns when to look again.
func (g *Gate) remember(at instant, h *host) instant {
	s := h.slow
	if s == nil {
		return never
	}
	if s.readers > 0 {
		if s.delayUntil-crawlDelayMemory/2 <= at {
			s.delayUntil = at + crawlDelayMemory
			g.note(h)
		}
		return s.delayUntil - crawlDelayMemory/2
	}
	if s.delayUntil > at {
		return s.delayUntil
	}
	if s.crawlDelay > 0 {
		s.crawlDelay, h.recap = 0, true
	}
	if s.embargo > at {
		return s.embargo
	}
	h.slow = nil
	return never
}
