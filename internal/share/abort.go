package share

// Aborting wastes a fetch and shows the site the same request twice, so it is
// the last resort, for when slow requests sit on the slots.
const (
	// How long the first request of a new crawl, and that of a prompt or a
	// starved one, waits before a slot is taken by force.
	freshWait   = 0.1
	promptWait  = 1.0
	starvedWait = 0.05

	// A new crawl that has waited for desperateWait may also take a slot from a
	// flow within its rate, and from a URL that has been aborted maxAborts times.
	desperateWait = 0.19

	// maxAborts is how often one URL may be aborted, so that slow pages finish.
	maxAborts = 2

	// Apart from those that start new crawls, a worker aborts at most one request
	// per slot in abortRefillSeconds.
	abortRefillSeconds = 300.0

	// recheckSeconds is how soon a flow that is left waiting is looked at again.
	recheckSeconds = 0.1
)

// preempt picks a request to abort for a blocked candidate, if the time has
// come, and says when to ask again.
func (s *Slicer) preempt(c candidate) (victim *Request, again float64) {
	f := c.flow
	due := f.waiting[0].since
	switch {
	case c.rank == rankFresh:
		due += freshWait
	case s.abortBudget < 1:
		return nil, s.now + reviewSeconds
	case c.rank == rankPrompt && !s.starved(f):
		due += promptWait
	case c.rank >= rankDue && s.starved(f):
		due += starvedWait
	default:
		return nil, s.now + reviewSeconds
	}
	if due = max(due, s.nextAbort); due > s.now {
		return nil, due
	}
	// One at a time: the victim's release lifts this pause.
	s.nextAbort = s.now + recheckSeconds
	if victim = s.victim(f, c.rank == rankFresh && s.now-f.waiting[0].since >= desperateWait); victim != nil {
		victim.state = aborted
		if c.rank != rankFresh {
			s.abortBudget--
		}
	}
	return victim, s.nextAbort
}

// starved reports whether a flow is well short of its grant, and so far behind
// that it is about to lose credit.
func (s *Slicer) starved(f *Flow) bool {
	short := float64(len(f.running)+1) <= 0.9*f.granted || len(f.running) == 0 && !f.prompt
	return short && s.clock()-f.paid > 0.7*f.maxCredit()
}

// victim returns the slow request that costs least to abort among the flows
// that hold at least their rate: one not aborted before, and the youngest.
func (s *Slicer) victim(beneficiary *Flow, desperate bool) *Request {
	var best *Request
	spareAt := maxAborts
	if desperate {
		spareAt *= 2
	}
	for _, f := range s.active {
		f.settle(s.now, s.clock())
		if f == beneficiary || !desperate && float64(len(f.running)) < f.rate || f.prompt && f.paid <= s.clock() {
			continue
		}
		slowFlow := f.latency(s.now) > slowSeconds
		for _, r := range f.running {
			if r.state != running || r.Aborts >= spareAt || !slowFlow && s.now-r.since <= slowSeconds {
				continue
			}
			if best == nil || r.Aborts < best.Aborts || r.Aborts == best.Aborts && r.since > best.since {
				best = r
			}
		}
	}
	return best
}
