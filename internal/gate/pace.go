package gate

// This file slows a crawl at a host that refuses it. Only the crawl that was refused is slowed, since
// a tenant can provoke refusals at will, and must not be able to slow a host for the others.

import (
	"cmp"
	"time"
)

const (
	// The gap between requests to an overloaded host grows by half, and by gapStep. Each good
	// answer takes 1/gapDecay off it, so about one request in fifty finds the host's limit again.
	// A long gap would take hours to shrink so. It also shrinks with the time that it takes, to a third in gapMemory.
	gapStep   = 20 * time.Millisecond
	gapDecay  = 128
	gapMemory = 2 * time.Minute
	maxGap    = time.Minute
	// The pace that a host keeps up is measured over at least so many pages.
	paceSample = 20

	// So many refusals in a row are rarely chance.
	runLength = 3
	// A run of 403s may be a ban, so each adds a pause, which doubles within these bounds. A run that outlasts
	// longRun is likelier a closed part of the site, which is then crawled at half the speed.
	minPause, maxPause = 250 * time.Millisecond, 4 * time.Second
	longRun            = 16
)

// A pace is what a host's refusals have taught a crawl.
type pace struct {
	gap       time.Duration // between the starts of requests
	next      instant       // when the next may start
	forbidden int           // answers of 403 in a row

	// A host that limits our rate refuses us only at a pace that it has never kept up. Others refuse
	// some requests at any pace, and there the gap would grow for ever. These tell the two apart.
	since   instant       // a refusal
	served  int           // pages since then
	fastest time.Duration // for each page, from one refusal to another
	erratic bool          // it has refused us at a gap well beyond that
}

func (p *pace) slows() bool { return p != nil && (p.gap > 0 || p.forbidden >= runLength) }

// slowDown follows a refusal.
func (p *pace) slowDown(at instant) {
	if p.served >= paceSample {
		each := (at - p.since) / time.Duration(p.served)
		p.fastest, p.since = min(cmp.Or(p.fastest, each), each), 0
	}
	if p.since == 0 {
		p.since, p.served = at, 0
	}
	if p.erratic || p.fastest > 0 && p.gap > p.fastest*3/2 {
		p.gap, p.fastest = 0, 0
		p.erratic = true
		return
	}
	p.gap = widen(p.gap)
}

func widen(gap time.Duration) time.Duration { return min((gap+gapStep)*3/2, maxGap) }

// speedUp follows each page that is served.
func (p *pace) speedUp() {
	if p.since != 0 {
		p.served++
	}
	p.forbidden = 0
	p.gap -= p.gap/gapDecay + scale(p.gap, float64(p.gap)/float64(p.gap+gapMemory))
	if p.gap < time.Millisecond {
		p.gap = 0
	}
}

// pause is what a run of 403s adds to each rest.
func (p *pace) pause(delay time.Duration) time.Duration {
	if p.forbidden > longRun {
		return min(max(delay, minPause), maxPause)
	}
	return min(minPause<<(p.forbidden-runLength), maxPause)
}

// interval is the least time from the start of one of the entry's requests to that of the next.
func (e *entry) interval() time.Duration {
	p, delay := e.pace, e.limits().delay
	if p.forbidden < runLength {
		return p.gap
	}
	return max(p.gap, e.estimate()+delay+p.pause(delay))
}

// keepPace makes an entry that must wait give up its place at a shared host, so that the others need not wait with it.
func (e *entry) keepPace(at instant) {
	s := e.shared
	if s == nil || e.pacedUntil() <= at {
		return
	}
	s.away = true
	if len(s.tickets) > 0 {
		s.tickets = nil
		e.table.agent.post(e)
	}
}

// pacedUntil is for how long the entry must wait for reasons that the gate does not know of.
func (e *entry) pacedUntil() instant {
	if !e.pace.slows() {
		return e.longRestOver()
	}
	return max(e.pace.next, e.longRestOver())
}

// editPace changes the pace at a host, and returns its gap.
func (t *Table) editPace(now time.Time, host string, change func(p *pace, at instant)) (gap time.Duration) {
	t.edit(now, host, func(e *entry, at instant) {
		if e.pace == nil {
			e.pace = &pace{}
			if t.paces == nil {
				t.paces = map[string]*pace{}
			}
			t.paces[e.host] = e.pace
		}
		change(e.pace, at)
		gap = e.pace.gap
	})
	return gap
}

// Refused notes that a host has asked for fewer requests, and returns the gap that they now keep. Only the first of
// the failures in a row slows it. The others were sent at the old pace, or show an outage, in which slowing would not help.
func (t *Table) Refused(now time.Time, host string, inARow int) time.Duration {
	return t.editPace(now, host, func(p *pace, at instant) {
		p.erratic = p.erratic && inARow < runLength
		if inARow == 1 {
			p.slowDown(at)
		}
	})
}

// RefusedEarlier notes a refusal at the given gap that has only now turned out to be the host's. It returns
// the gap that its requests now keep. Refusals that came at the same gap widen it only once.
func (t *Table) RefusedEarlier(now time.Time, host string, gap time.Duration) time.Duration {
	return t.editPace(now, host, func(p *pace, _ instant) {
		if !p.erratic {
			p.gap = max(p.gap, widen(gap))
		}
	})
}

// Forbidden notes an answer of 403.
func (t *Table) Forbidden(now time.Time, host string) {
	t.editPace(now, host, func(p *pace, _ instant) { p.forbidden++ })
}

// Served notes good answers from a host that has refused or forbidden requests, and returns the gap that its requests now keep.
func (t *Table) Served(now time.Time, host string, answers int) time.Duration {
	return t.editPace(now, host, func(p *pace, _ instant) {
		for range answers {
			p.speedUp()
		}
	})
}

// RestoreGap continues with the gap that the crawl's last holder kept at a host.
func (t *Table) RestoreGap(now time.Time, host string, gap time.Duration) {
	t.editPace(now, host, func(p *pace, _ instant) { p.gap = min(gap, maxGap) })
}

// ForgetPace is for a host at which the crawl has no more work. Until then its pace outlasts its claims.
func (t *Table) ForgetPace(host string) {
	t.agent.mu.Lock()
	defer t.agent.mu.Unlock()
	delete(t.paces, host)
	if e := t.entries[host]; e != nil {
		e.pace = nil
	}
}
