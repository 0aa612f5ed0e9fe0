package gate

// A host has the most connections and the shortest delays of its users. If those are different crawls', it would be
// asked more often than any of them would ask it. This file keeps it to the rate of the fastest one.

import (
	"cmp"
	"time"
)

// longestBacklog is how far a meter may overflow. It allows for a quantum of requests on every connection at once.
const longestBacklog = MaxConnections * quantum

// A meter is a leaky bucket of requests. It holds one for each of the host's connections, as a burst of the widest crawl would.
type meter struct {
	interval time.Duration // in which it loses one; zero while the host's limits keep to the rate by themselves
	level    float64
	at       instant
}

func (m *meter) add(now instant, requests int) {
	if m.interval == 0 {
		*m = meter{}
		return
	}
	m.level, m.at = max(0, m.level-float64(now-m.at)/float64(m.interval))+float64(requests), now
}

func (m *meter) setInterval(now instant, interval time.Duration) {
	m.add(now, 0)
	m.interval, m.at = interval, now
}

// spill forgets what would keep a host of so many connections idle for long, as after a late report or a fall in its rate.
func (m *meter) spill(connections int) {
	if m.interval > 0 {
		m.level = min(m.level, float64(connections)+float64(longestBacklog)/float64(m.interval))
	}
}

// free returns when a request may begin, if the host has so many connections without a turn.
func (m *meter) free(spare int) instant {
	if over := m.level - float64(spare-1); over > 0 && spare > 0 {
		return m.at + scale(m.interval, over)
	}
	return 0
}

// rates bound a host's requests, and the pages among them.
type rates struct {
	requests, pages meter
	latency         time.Duration // a moving mean over all crawls
	reviewAt        instant
}

// reviewRates finds how often the fastest user would make the requests that the host has lately had.
// That visits them all, so it is done seldom unless the host's limits have changed.
func (g *Gate) reviewRates(h *host, changed bool) {
	r := h.rotation
	if g.now < r.reviewAt && !changed {
		return
	}
	r.reviewAt = g.now + time.Duration(h.users)*dividePause
	latency, all := cmp.Or(r.latency, firstGuess), h.asks.boldest()
	interval := func(rest func(limits) time.Duration) time.Duration {
		under := func(l limits) time.Duration { return (latency + rest(l)) / time.Duration(l.connections) }
		least := never
		if w := h.width; w != nil {
			least = under(limits{max(w.connections, 1), all.delay, all.embedDelay})
		}
		for _, p := range h.asks.by[0] {
			least = min(least, under(p.owner.limits))
		}
		if least == never || least <= under(all) {
			return 0
		}
		return least
	}
	r.requests.setInterval(g.now, interval(func(l limits) time.Duration { return l.rest(latency) }))
	r.pages.setInterval(g.now, interval(func(l limits) time.Duration { return min(l.delay, maxOwnRest) }))
}

// meter counts the requests of turns that have ended.
func (g *Gate) meter(c *claim, requests int) {
	r := c.host.rotation
	if r == nil || requests <= 0 || len(c.ends) == 0 {
		return
	}
	r.latency = blend(r.latency, min(c.latency, shortestStay), 8)
	if r.requests.add(g.now, requests); c.ends[0].page {
		r.pages.add(g.now, requests)
	}
}

// capacity is how many of the host's connections its rate of pages keeps occupied.
func (r *rotation) capacity() float64 {
	connections := float64(r.limits.connections)
	if r.pages.interval == 0 {
		return connections
	}
	return min(connections, float64(cmp.Or(r.latency, firstGuess)+r.limits.delay)/float64(r.pages.interval))
}
