package share

// The rule of [Slicer.victim] spares a flow's last requests, and URLs that have been aborted before. Enough
// of those could fill a worker for as long as they hang. So this file takes a slot back from any flow that
// holds more than is booked for it, when another can get its own in no other way.
//
// The slowest page is still saved in the end. A flow that has lost a request stays out of the burst
// for a while, and its next is the last to be evicted until it has lasted twice as long.

import (
	"cmp"
	"math"
	"slices"
)

// A flow without any slot waits for starvedSeconds, unless requests have hung for longestSeconds.
// If another tenant has most of the open requests, it waits only for crowdedSeconds, and that tenant loses one.
const starvedSeconds, crowdedSeconds = 1.0, 0.3

// A crowder is the tenant that has over half of the open requests, if any has.
type crowder struct {
	tenant string
	exists bool
}

func (c crowder) owns(f *Flow) bool { return c.exists && f.Tenant == c.tenant }

// crowder looks only while the last slot is taken, since a new crawl can have that otherwise.
func (s *Slicer) crowder() crowder {
	if s.free() > 0 {
		return crowder{}
	}
	held := map[string]int{}
	for _, f := range s.flows {
		if n := len(f.running); n > 0 {
			if held[f.Tenant] += n; 2*held[f.Tenant] > s.open {
				return crowder{f.Tenant, true}
			}
		}
	}
	return crowder{}
}

// booked is what the leader counts on the flow to use here.
func (f *Flow) booked() float64 {
	if f.grant == nil {
		return f.rate
	}
	return f.grant.Slots
}

// age is that of the flow's middle request, so one download does not make a flow with many others slow.
func (f *Flow) age(now float64) float64 {
	if len(f.running) == 0 {
		return 0
	}
	return now - f.running[len(f.running)/2].since
}

// evict returns a request to abort for the sake of the flows that wait, if any, and the seconds after which to ask again.
func (s *Slicer) evict() (r *Request, again float64) {
	if s.crowding() <= 0 || s.now < s.evictAt {
		return nil, math.Inf(1)
	}
	crowder := s.crowder()
	leastAge, again := s.starving(crowder)
	urgent := !math.IsInf(leastAge, 1)
	if !urgent && s.squatted() {
		leastAge = longestSeconds
	}
	f := s.evictee(leastAge, urgent, crowder)
	if f == nil {
		s.evictAt = s.now + min(pourSeconds, again/2) // Looking visits every flow.
		return nil, again
	}
	r = f.running[len(f.running)-1]
	if s.now >= f.benchedUntil { // Losing several requests at once counts as one loss.
		f.bench = max(2*f.bench, min(s.now-r.since, longestSeconds))
	}
	f.benchedUntil = s.now + f.bench
	s.spendFresh(f, f.fresh)
	return r, again
}

// starving returns the age at which a flow may lose a request to those that wait, which is infinite if
// none of them needs that. A flow that is slow itself does not displace one that is no slower.
func (s *Slicer) starving(crowder crowder) (leastAge, again float64) {
	leastAge, again = math.Inf(1), math.Inf(1)
	if left := s.overfullAt + starvedSeconds - s.now; s.Overfull() && left <= 0 {
		leastAge = starvedSeconds
	} else if s.Overfull() {
		again = left
	}
	for _, f := range s.blocked {
		empty := len(f.running) == 0 && (s.startsFresh(f) || f.shortfall() >= 1)
		wasting := f.full && float64(len(f.running)+1) <= f.booked()
		if !empty && !wasting || s.heldBack(f) {
			continue
		}
		age, patience := longestSeconds, starvedSeconds
		if crowder.exists && !crowder.owns(f) {
			patience = crowdedSeconds
		}
		if left := f.blockedAt + patience - s.now; empty && left <= 0 {
			age = patience
		} else if empty {
			again = min(again, left)
		}
		leastAge = min(leastAge, max(age, 2*f.lastTook))
	}
	return leastAge, again
}

// heldBack reports whether something other than the crowd keeps the flow from starting a request.
func (s *Slicer) heldBack(f *Flow) bool {
	limit := int(f.grant.GetMaxRequests())
	return f.broke || s.now < f.benchedUntil || limit > 0 && len(f.running) >= limit ||
		slices.Contains(s.stoppedTenants, f.Tenant) || f.fresh > 0 && !s.startsFresh(f)
}

// squatted reports whether the slow flows together hold clearly more than is booked for them, while a quick one waits.
// Their debts are forgiven, and it would pay for that.
func (s *Slicer) squatted() bool {
	slow := func(f *Flow) bool { return max(f.age(s.now), f.lastTook) >= longestSeconds }
	var excess float64
	for _, f := range s.flows {
		if slow(f) {
			excess += float64(len(f.running)) - f.booked()
		}
	}
	return excess > max(1, margin*s.slots) && slices.ContainsFunc(s.blocked, func(f *Flow) bool { return !slow(f) && !s.heldBack(f) })
}

// evictee chooses among the flows of at least that age. It takes the tenant that has most of their requests,
// and then the flow with least to lose. Only an urgent need hits one that has not had twice its last request's time,
// and then the one that has had the longest try. The youngest would be the one that has just come back, time after time.
func (s *Slicer) evictee(leastAge float64, urgent bool, crowder crowder) *Flow {
	var flows []*Flow
	held := map[string]int{}
	spared := func(f *Flow) bool { return f.age(s.now) < 2*f.lastTook }
	for _, f := range s.flows {
		isOld := f.age(s.now) >= leastAge && (f.age(s.now) >= starvedSeconds || crowder.owns(f))
		if n := len(f.running); isOld && float64(n) > f.booked() && (urgent || !spared(f)) && (s.Overfull() || s.otherCrawlWaits(f)) {
			flows, held[f.Tenant] = append(flows, f), held[f.Tenant]+n
		}
	}
	aborting := func(f *Flow) bool { return slices.ContainsFunc(f.running, func(r *Request) bool { return r.aborting }) }
	if len(flows) == 0 || slices.ContainsFunc(s.flows, aborting) { // That release may be enough.
		return nil
	}
	loss := func(f *Flow) float64 {
		if spared(f) {
			return math.MaxInt32 - f.lastTook
		}
		return f.age(s.now)
	}
	return slices.MinFunc(flows, func(a, b *Flow) int {
		return cmp.Or(cmp.Compare(held[b.Tenant], held[a.Tenant]), cmp.Compare(loss(a), loss(b)))
	})
}

// otherCrawlWaits reports whether an eviction from f could serve another crawl. A crawl has a second flow here
// while an earlier loan lets its requests finish, and would gain nothing by taking their slots.
func (s *Slicer) otherCrawlWaits(f *Flow) bool {
	return slices.ContainsFunc(s.blocked, func(w *Flow) bool { return w.Crawl != f.Crawl && !s.heldBack(w) })
}
