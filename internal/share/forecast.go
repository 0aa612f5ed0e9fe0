package share

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A polite crawl's connection comes back a known rest after each response, and
// the requests that run will end after about their usual time. So the Slicer can
// tell whether filling a free slot now would keep such a connection waiting, and
// leaves the slot idle only then. Schedulers of batch jobs call this backfilling.
const (
	// A flow may spend minLoss of its time waiting for slots. The more the worker
	// idles for the sake of such flows, the more they bear too, up to maxLoss.
	minLoss = 0.02
	maxLoss = 0.08

	// It also bears the toll that other crawls pay, up to maxTolledLoss. They pay less for that.
	maxTolledLoss = 0.13

	// Where it idles more than that, the other flows' shares are at stake. A flow then
	// bears briefLoss for its first briefSeconds, which keeps it within 9% over five
	// minutes, and is as long as most small crawls live.
	briefLoss    = 0.25
	briefSeconds = 15.0

	// Each connection can save up minLeeway of such waiting. Beside sluggish flows it can save
	// maxLeeway, since only a long wait lets one of their requests in.
	minLeeway = 0.1
	maxLeeway = 2.0

	// It can also overdraw by maxOverdraft. An overdrawn flow has its slots kept from
	// earlier on, which makes up for whatever the forecast gets wrong.
	maxOverdraft = 2.0

	// A flow that its grant holds back is meant to wait, and can overdraw only this much.
	heldOverdraft = 0.25

	// Overdrafts that differ by less than clearOverdraft count as alike.
	clearOverdraft = 0.15

	// Overdrafts fade over forgiveSeconds. They then tell how much of its time each flow
	// loses, and where some must wait, the one that loses most goes first.
	forgiveSeconds = 15.0

	// graceSeconds is how late a connection may be and still be expected.
	graceSeconds = 0.01

	// A wait at a shared host holds up all its crawls, so the slot is kept early.
	announcedLead = 0.05

	// These bound the work of a forecast.
	maxReturns  = 1 << 14
	maxForeseen = 128
	maxRounds   = 3
)

// Announce says that the flow will next ask for a slot at the given time. That
// cannot be told from its rests where it takes turns at a host with other crawls.
func (s *Slicer) Announce(now time.Time, f *Flow, at time.Time) {
	s.advance(now)
	f.announced = at.Sub(s.origin).Seconds()
	s.await(f)
}

// StandBy says whether the flow is in line at a shared host. Its turn comes at too short
// notice for a slot to fall free, and the host idles until one does. So one slot is
// kept for all such flows, on workers that are large enough to afford it.
func (s *Slicer) StandBy(f *Flow, on bool) {
	if f.standby = on && maxIdle*float64(s.slots) >= 1; f.standby {
		s.await(f)
	}
	s.requeue(f)
}

func (s *Slicer) await(f *Flow) {
	if !slices.Contains(s.expected, f) {
		s.expected = append(s.expected, f)
	}
}

// expect notes that the connection of a request that has just ended will be back,
// if the flow cannot afford to wait then.
func (s *Slicer) expect(f *Flow) {
	pressed := f.prompt || s.behind(f) || len(f.running) == 0 && f.rest == 0
	backlogged := f.ready() && (!f.prompt || f.rest == 0)
	if !pressed || backlogged || f.closed || f.turn(s.now) > s.clock() || len(f.returns) >= maxReturns {
		return
	}
	s.await(f)
	f.returns = append(f.returns, s.now+f.rest)
}

// arrive matches a new request with the connection that was expected first. A
// worker takes no more visits while one waits, so that connection may have been
// ready for some time.
func (f *Flow) arrive(now float64, r *Request) {
	f.giveUp(now)
	r.due = now
	if f.announced > 0 && f.announced <= now+graceSeconds {
		f.announced = 0
	}
	if len(f.returns) == 0 || f.returns[0] > now+graceSeconds {
		return
	}
	r.due, r.kept = min(f.returns[0], now), f.keepsSlots()
	f.returns = f.returns[1:]
	f.punctuality += (1 - f.punctuality) / 8
}

// giveUp stops expecting the connections that are late, and returns when the next will be.
func (f *Flow) giveUp(now float64) (next float64) {
	next = f.announced + graceSeconds
	if f.announced == 0 || next <= now {
		f.announced, next = 0, math.Inf(1)
	}
	for len(f.returns) > 0 && !f.ready() {
		if late := max(f.returns[0], f.unblocked) + graceSeconds; late > now {
			return min(next, late)
		}
		f.returns = f.returns[1:]
		f.punctuality -= f.punctuality / 8
	}
	return next
}

func (f *Flow) connections() float64 {
	return float64(max(1, len(f.returns)+len(f.running)+len(f.waiting)))
}

// overdraft is for how long each of the flow's connections has lately waited beyond what it can afford.
func (f *Flow) overdraft() float64 { return max(0, -f.leeway/f.connections()) }

// allowance is how long the flow's next request may wait. Below zero, its slot
// should be free that long beforehand.
func (s *Slicer) allowance(f *Flow) float64 {
	return s.loss(f)*(f.meanLatency+f.rest) + f.leeway/f.connections()
}

// loss is the part of its time that a flow may spend waiting.
func (s *Slicer) loss(f *Flow) float64 {
	if s.idle > maxLoss && s.now-f.opened < briefSeconds && !f.borrowed {
		return briefLoss
	}
	return max(minLoss, min(s.idle, maxLoss), min(s.toll, maxTolledLoss))
}

// bookWait charges a request that starts now for its wait.
func (s *Slicer) bookWait(f *Flow, r *Request) {
	if r.since < s.now {
		f.unblocked = s.now
	}
	if !f.prompt {
		f.leeway = 0 // Its waits are meant to be.
		return
	}
	if f.leeway < 0 {
		f.leeway *= forgiveSeconds / (forgiveSeconds + s.now - f.booked)
	}
	f.booked = s.now
	f.leeway += s.loss(f)*(f.meanLatency+f.rest) - (s.now - r.due)
	overdraft := maxOverdraft
	if f.held {
		overdraft = heldOverdraft
	}
	savings := minLeeway
	if s.slowest > sluggishSeconds {
		savings = maxLeeway
	}
	f.leeway = max(-overdraft*f.connections(), min(f.leeway, savings*f.connections()))
}

// end is when a running request is expected to. One that is overdue is taken to
// be half done.
func (f *Flow) end(now float64, r *Request) float64 {
	end := r.since + f.meanLatency + f.deviation
	if now > end+f.deviation+graceSeconds {
		return 2*now - r.since
	}
	return max(end, now)
}

// A timeline counts by how much the need for slots changes at each moment ahead.
// Its moments are the farther apart the later they are, and cover about 6 s.
type timeline [256]int32

const timelineScale = 100

func (t *timeline) add(ahead float64, needed int32) {
	if moment := timelineScale * math.Sqrt(max(ahead, 0)); moment < float64(len(t)) {
		t[int(moment)] += needed
	}
}

// A forecast says for how long the free slots can be spared.
type forecast struct {
	shortages []float64 // from shortages[i] on, more than i of them are needed
	kept      int       // for overdrawn flows that are only finding their next page
	tickets   int       // turns at shared hosts that are about to begin
	standby   int       // 1 if some flow is in line at a shared host
	expires   float64   // when a connection that it counts on will be late
}

// spares reports whether one of so many free slots can be taken until then.
func (c forecast) spares(free int, until float64) bool {
	return free > c.kept && (free > len(c.shortages) || c.shortages[free-1] >= until)
}

func (s *Slicer) forecast() forecast {
	c := forecast{expires: math.Inf(1)}
	s.expected = slices.DeleteFunc(s.expected, func(f *Flow) bool {
		c.expires = min(c.expires, f.giveUp(s.now))
		return len(f.returns) == 0 && f.announced == 0 && !f.standby || f.closed
	})
	var resting int
	for _, f := range s.expected {
		if f.standby && f.prompt && len(f.running) == 0 {
			c.standby = 1
		}
		switch {
		case !s.awaited(f):
		case !f.punctual():
			if f.prompt && f.announced > 0 && f.announced < s.now+announcedLead {
				c.tickets++
			}
		case f.keepsSlots():
			c.kept += len(f.returns)
			fallthrough
		default:
			resting += len(f.returns)
		}
	}
	c.tickets = min(c.tickets, 1+s.slots/8)
	if resting+c.standby >= len(s.freed) { // Those that run give a slot back before they need one.
		c.shortages = s.shortages()
	}
	return c
}

// shortages returns from when on each of the free slots will be needed.
func (s *Slicer) shortages() (from []float64) {
	var t timeline
	for _, f := range s.expected {
		if f.punctual() && s.awaited(f) {
			for _, due := range f.returns[:min(len(f.returns), maxForeseen)] {
				s.foresee(&t, f, due)
			}
		}
	}
	for _, f := range s.active {
		returning := f.prompt && f.punctual() && s.awaited(f)
		for _, r := range f.running {
			end := f.end(s.now, r)
			if t.add(end-s.now, -1); returning {
				s.foresee(&t, f, end+f.rest)
			}
		}
	}
	var needed int
	for moment, change := range &t {
		for needed += int(change); needed > len(from) && len(from) < len(s.freed); {
			from = append(from, s.now+float64(moment*moment)/(timelineScale*timelineScale))
		}
	}
	return from
}

// awaited reports whether slots are kept for the flow's connections.
func (s *Slicer) awaited(f *Flow) bool { return !f.ready() && !s.content(f) && f.paid <= s.clock() }

// keepsSlots reports whether a flow that does not rest has waited so much that it
// goes straight on in the slots that it has.
func (f *Flow) keepsSlots() bool { return f.rest == 0 && f.leeway < 0 }

// punctual reports whether the flow's connections mostly come back when their rests
// end. They do not where it takes turns at its hosts with other crawls.
func (f *Flow) punctual() bool { return f.punctuality > 0.5 }

// content reports whether a flow has nearly its grant running, and further
// requests that are no burst: they could run elsewhere, or will always be there.
// For a large part of a split crawl, half is enough. Its queue is nearly always older
// than a small crawl's request, and one slot means little to it.
func (s *Slicer) content(f *Flow) bool {
	running := float64(len(f.running))
	if f.split && running >= max(2*youthSlots, f.granted/2) {
		return true
	}
	return running >= 0.9*cmp.Or(f.granted, f.rate) && (f.split || f.rest == 0 && running >= youthSlots)
}

// foresee adds the next few requests of a connection, the first of them due then.
func (s *Slicer) foresee(t *timeline, f *Flow, due float64) {
	wait := max(s.allowance(f), -f.rest)
	if f.rest == 0 { // It will want one slot or another for good.
		t.add(due+wait-s.now, 1)
		return
	}
	for range maxRounds {
		start := max(due+max(wait, 0), s.now)
		t.add(due+wait-s.now, 1)
		t.add(start+f.meanLatency-s.now, -1)
		due = start + f.meanLatency + f.rest
	}
}
