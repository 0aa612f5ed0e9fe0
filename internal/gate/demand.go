package gate

import (
	"cmp"
	"time"
)

const (
	// firstGuess stands for the latency until a crawl has had a response.
	firstGuess = 200 * time.Millisecond
	// slotGrace is how long a silent turn is taken to be waiting for a slot. After
	// that its request is taken to hang.
	slotGrace = 500 * time.Millisecond
)

// microslots count demand in integers, so that a running sum does not drift.
type microslots int64

// Demand returns the slots that the crawl would keep busy if it had the cluster
// to itself, and the typical latency of its requests. Its cost grows with the
// open turns, not with the hosts.
func (t *Table) Demand(now time.Time) (slots float64, latency time.Duration) {
	at := t.agent.lock(now)
	defer t.agent.mu.Unlock()
	demand := t.demand
	var hanging time.Duration
	for e := range t.active {
		if hung := e.hung(at); hung > e.estimate() {
			demand += e.demandAt(at, hung) - e.demand
			hanging += hung / time.Duration(len(t.active))
		}
	}
	return float64(demand) / 1e6, max(cmp.Or(t.latency, firstGuess), hanging)
}

func (e *entry) estimate() time.Duration { return cmp.Or(e.latency, e.table.latency, firstGuess) }

// hung is how long the requests of the entry's open turns seem to have taken so
// far, on average, if all but the last of each turn went as usual.
func (e *entry) hung(at instant) time.Duration {
	var sum time.Duration
	for _, turn := range e.turns {
		usual := time.Duration(turn.urls-1) * (e.estimate() + turn.rest)
		began := turn.begin + usual
		if !turn.answered.IsZero() { // The estimate may be that of a quick robots.txt.
			began = max(began, e.table.agent.clock.instant(turn.answered)+turn.rest)
		}
		sum += max(at-began-slotGrace, 0)
	}
	return sum / time.Duration(len(e.turns))
}

func (e *entry) demandAt(at instant, latency time.Duration) microslots {
	if e.retryAt > at {
		return 0
	}
	l, urls, quick := e.limits(), e.urls, e.embeds > 0
	for _, turn := range e.turns {
		urls, quick = urls+turn.urls, quick || turn.EmbedsOnly
	}
	rest := func(l limits) time.Duration {
		if quick {
			return l.rest(e.took)
		}
		return l.delay
	}
	busy := slots(min(l.connections, urls), latency, rest(l))
	if s := e.shared; s != nil {
		busy = max(busy, slots(min(e.connections(), s.limits.connections, urls), latency, l.delay))
		all := slots(s.limits.connections, latency, rest(s.limits))
		if s.held {
			all = slots(s.limits.connections, latency, s.limits.delay)
		}
		if s.weight > e.table.weight {
			busy = min(busy, all*float64(e.table.weight)/float64(s.weight))
		}
	}
	if e.pace.slows() {
		busy = min(busy, float64(latency)/float64(e.interval()))
	}
	return microslots(busy * 1e6)
}

// blend moves a mean one nth of the way to a sample. A zero mean has no history.
func blend(mean, sample, n time.Duration) time.Duration {
	if mean == 0 {
		return sample
	}
	return mean + (sample-mean)/n
}
