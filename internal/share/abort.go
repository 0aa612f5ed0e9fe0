package share

// Aborting wastes a fetch and shows the site the same request twice, so it is
// the last resort, for when slow requests sit on the slots.
const (
	// How long one of a new crawl's first requests waits before a slot is taken
	// by force, and a request of a quick prompt crawl.
	freshWait  = 0.1
	promptWait = 1.0

	// For youthSeconds, while its owner may be watching, a prompt crawl of up to
	// youthSlots waits only impatientWait once its requests have been kept
	// waiting for youthDelay in all.
	youthSeconds  = 60.0
	youthSlots    = 4.0
	youthDelay    = 0.5
	impatientWait = 0.02

	// A new crawl that has waited for desperateWait may also take a slot from a
	// flow within its rate, from a URL that has been aborted maxAborts times, and
	// from a request that is only half as slow.
	desperateWait = 0.19

	// starvedWait is how long a flow stays well short of its grant, beyond its own
	// latency, before it takes slots from those that have too many.
	starvedWait = 2.0

	// squatSeconds is how long, beyond its usual latency, a flow may hold more than
	// its rate without ending a request while others wait.
	squatSeconds = 3.0

	// maxAborts is how often one URL may be aborted, so that slow pages finish.
	maxAborts = 2

	// A flow that has lost a request finishes respiteRequests before it loses another
	// to a crawl that merely waits, unless that is in its first briefSeconds.
	respiteRequests = 4

	// Apart from those that start new crawls, a worker aborts at most one request
	// per slot in abortRefillSeconds.
	abortRefillSeconds = 30.0

	// recheckSeconds is how soon a flow that is left waiting is looked at again.
	recheckSeconds = 0.1
)

// A warrant says which requests may be aborted.
type warrant struct {
	beneficiary *Flow
	excess      float64 // slots that the victim's flow must hold beyond its rate
	slow        float64 // latency below which a request is left to end
	aborts      int     // that spare a URL
	respites    bool    // whether they are honoured
}

// preempt picks a request to abort for a blocked candidate, if the time has
// come, and says when to ask again.
func (s *Slicer) preempt(c candidate) (victim *Request, again float64) {
	if victim = s.squatter(c.flow); victim != nil {
		victim.state = aborted
		s.abortBudget--
		return victim, s.now + recheckSeconds
	}
	if c.rank == rankSpare || c.rank != rankFresh && s.abortBudget < 1 {
		return nil, s.now + reviewSeconds
	}
	w, due := s.warrant(c)
	if due = max(due, s.nextAbort); due > s.now {
		return nil, due
	}
	// One at a time: the victim's release lifts this pause.
	s.nextAbort = s.now + recheckSeconds
	if victim = s.victim(w); victim != nil {
		victim.state = aborted
		if c.rank != rankFresh {
			s.abortBudget--
		}
		if s.young(c.flow) {
			s.headroom = min(s.headroom+headroomPerAbort, float64(2+s.slots/16))
		}
	}
	return victim, s.nextAbort
}

// squatter returns the youngest request of a flow that holds a whole slot too many,
// and shows no sign of giving any back. Spread over its neighbours, the loss starves
// none of them, but with a dozen such flows they all miss their shares.
func (s *Slicer) squatter(waiting *Flow) *Request {
	if s.now < s.nextEviction || s.abortBudget < 1 || waiting.sluggish(s.now) {
		return nil
	}
	s.nextEviction = s.now + recheckSeconds
	for _, f := range s.active {
		// The end of a request that was evicted is no sign of anything.
		stuck := s.now-f.progressed >= squatSeconds+f.meanLatency || f.evicted > 0 && s.now-f.evicted < squatSeconds
		if !stuck || f.granted == 0 || float64(len(f.running)) < f.rate+1 {
			continue
		}
		var youngest *Request
		for _, r := range f.running {
			if r.state == running && r.Aborts == 0 && (youngest == nil || r.since > youngest.since) {
				youngest = r
			}
		}
		if youngest != nil {
			f.evicted = s.now
			return youngest
		}
	}
	return nil
}

// warrant returns what a candidate may abort, and from when.
func (s *Slicer) warrant(c candidate) (w warrant, due float64) {
	f := c.flow
	w = warrant{beneficiary: f, aborts: maxAborts, slow: slowSeconds}
	since := f.waiting[0].since
	if c.rank == rankFresh {
		if s.now-since >= desperateWait {
			w.excess, w.aborts, w.slow = -float64(s.slots), 2*maxAborts, slowSeconds/2
		}
		return w, since + freshWait
	}
	due = s.now + reviewSeconds
	if f.starving() && (f.prompt || s.clock()-f.paid > slipSlack) {
		due = f.shortSince + starvedWait + f.meanLatency
	}
	if c.rank == rankPrompt && f.prompt && f.meanLatency <= slowSeconds {
		wait := promptWait
		if s.young(f) {
			wait = max(impatientWait, youthDelay+minLoss*(s.now-f.opened)-f.delayed)
		}
		if since+wait < due {
			w.respites = s.now-f.opened > briefSeconds
			return w, since + wait
		}
	}
	w.excess = 1
	return w, due
}

func (s *Slicer) young(f *Flow) bool {
	return s.now-f.opened < youthSeconds && f.urgent() && !f.borrowed && f.granted <= youthSlots
}

// victim returns the slow request that costs least to abort: one that has not
// been aborted before, and the youngest.
func (s *Slicer) victim(w warrant) *Request {
	var best *Request
	for _, f := range s.active {
		f.settle(s.now, s.clock())
		spared := f == w.beneficiary || w.respites && f.respite > 0 || f.prompt && f.paid <= s.clock()
		if spared || float64(len(f.running)) < f.rate+w.excess {
			continue
		}
		slowFlow := f.latency(s.now) > w.slow
		for _, r := range f.running {
			if r.state != running || r.Aborts >= w.aborts || !slowFlow && s.now-r.since <= w.slow {
				continue
			}
			if best == nil || r.Aborts < best.Aborts || r.Aborts == best.Aborts && r.since > best.since {
				best = r
			}
		}
	}
	return best
}
