package share

import (
	"math"
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

// A visit that waits for a slot is handed back after crowdedPatience if others
// of its crawl wait too, and a borrowed one after borrowedPatience in any case.
const (
	crowdedPatience  = 0.5
	borrowedPatience = 2.0
)

// A simWorker models what surrounds a Slicer in a worker.
type simWorker struct {
	*sim
	lease      *wire.Lease
	slicer     *Slicer
	stepSlicer stepFunc
	held       []*simCrawl
	flows      []*simFlow
	dead       bool
	isolated   bool       // from other workers, but not from the leader
	queued     []*Request // since the last step
	running    int
	timer      float64

	cpuFree, cpuUsed float64 // its one core is a queue
}

// A simFlow feeds one crawl's visits to one worker's Slicer.
type simFlow struct {
	worker  *simWorker
	crawl   *simCrawl
	flow    *Flow
	visits  []*visit
	feeding bool // it has asked the holder for visits
	backoff float64
	closed  bool
	ending  bool // its grant is gone, and it only finishes what it has begun
}

type visit struct {
	flow    *simFlow
	turn    turn
	request *Request
	open    bool // at the site
	lastEnd float64
	ended   bool
}

func (w *simWorker) hold(c *simCrawl) {
	c.holder, c.source = w, c.newSource(w)
	w.held = append(w.held, c)
	w.open(c)
}

func (w *simWorker) open(c *simCrawl) {
	f := &simFlow{worker: w, crawl: c, flow: w.slicer.Open(w.time(), c.name, c.weight)}
	w.flows, c.flows = append(w.flows, f), append(c.flows, f)
	f.feed()
}

// spend queues work for the core.
func (w *simWorker) spend(seconds float64) {
	w.cpuFree = max(w.cpuFree, w.now) + seconds
	w.cpuUsed += seconds
}

func (w *simWorker) backlog() float64 { return max(0, w.cpuFree-w.now) }

func (w *simWorker) report() {
	if w.dead {
		return
	}
	usage := &wire.Usage{Lease: w.lease.Id, Flows: w.slicer.Usage(w.time()), CpuLoad: min(1, w.cpuUsed/reportInterval)}
	w.cpuUsed = max(0, w.cpuUsed-reportInterval)
	for _, c := range w.held {
		usage.Demands = append(usage.Demands, c.report())
	}
	if w.planner == nil {
		return
	}
	w.planner.Report(w.time(), usage)
	if grants := w.planner.Grants(w.lease.Id); grants != nil {
		w.apply(grants)
	}
}

func (w *simWorker) apply(grants *wire.Grants) {
	w.slicer.Apply(w.time(), grants)
	granted := map[*simCrawl]bool{}
	for _, g := range grants.Grants {
		if c := w.byName[g.Crawl]; c.holder != nil && c.holder.lease.Address == g.HolderAddress {
			granted[c] = true
		}
	}
	for _, f := range slices.Clone(w.flows) {
		f.ending = f.crawl.holder != w && !granted[f.crawl]
		delete(granted, f.crawl)
		if f.ending {
			f.windDown()
		}
		f.feed()
	}
	for _, g := range grants.Grants {
		if c := w.byName[g.Crawl]; granted[c] {
			w.newLoans++
			w.open(c)
		}
	}
	for _, m := range grants.Moves {
		if c, to := w.byName[m.Crawl], w.byLease[m.Successor]; c.holder == w {
			w.moves++
			c.release()
			w.after(takeoverTime, func() {
				if to.dead {
					to = w.pickHolder()
				}
				to.hold(c)
			})
		}
	}
	w.step()
}

// step does what the Slicer says.
func (w *simWorker) step() {
	if w.dead {
		return
	}
	start, abort, next := w.stepSlicer(w.time())
	for _, r := range start {
		r.Owner.(*visit).fetch()
	}
	if w.running > w.slots {
		panic("more requests than slots")
	}
	for _, r := range w.queued {
		if r.state == waiting {
			w.after(crowdedPatience, func() { r.Owner.(*visit).losePatience(r, crowdedPatience) })
		}
	}
	w.queued = w.queued[:0]
	for _, r := range abort {
		w.after(0.001, func() { r.Owner.(*visit).abort(r) })
	}
	w.alarm(&w.timer, next, w.step)
}

// reserve is how many requests may wait while the flow still asks for visits.
func (f *simFlow) reserve() int { return f.flow.Running() / 16 }

// room is how many more requests its grant lets the flow have.
func (f *simFlow) room() int {
	if g := f.worker.slicer.grants[f.crawl.name]; g.GetMaxRequests() > 0 {
		return int(g.MaxRequests) - f.flow.Running() - f.flow.Waiting()
	}
	return math.MaxInt
}

func (f *simFlow) hungry() bool {
	return !f.closed && !f.ending && f.flow.Waiting() <= f.reserve() && f.room() > 0
}

// feed gets the flow more visits, after the time that this takes.
func (f *simFlow) feed() {
	w, c := f.worker, f.crawl
	if f.feeding || !f.hungry() || w.isolated && c.holder != w {
		return
	}
	f.feeding = true
	if c.holder == w {
		w.after(w.between(0.0001, 0.002)+w.backlog(), f.takeOwn)
		return
	}
	want := max(0, int(math.Ceil(f.flow.granted))-f.flow.Running()) + f.reserve() + 1 - f.flow.Waiting()
	want = min(want, f.room())
	w.after(f.backoff+w.between(0.001, 0.012)+c.holder.backlog(), func() { f.borrow(want) })
}

func (f *simFlow) takeOwn() {
	for f.hungry() {
		t, ok := f.crawl.take()
		if !ok {
			break
		}
		v := &visit{flow: f, turn: t}
		f.visits = append(f.visits, v)
		v.restUntil(t.notBefore)
		f.worker.step()
	}
	f.feeding = false
}

func (f *simFlow) borrow(want int) {
	w := f.worker
	var visits []*visit
	for !f.closed && len(visits) < want {
		t, ok := f.crawl.take()
		if !ok {
			break
		}
		visits = append(visits, &visit{flow: f, turn: t})
	}
	f.visits = append(f.visits, visits...)
	if f.backoff = min(2*f.backoff+0.005, 0.25); len(visits) > 0 {
		f.backoff = 0
	}
	w.after(w.between(0.001, 0.012), func() {
		for _, v := range visits {
			v.restUntil(v.turn.notBefore)
		}
		w.step()
		f.feeding = false
		f.feed()
	})
}

// windDown gives back the visits that have no request open.
func (f *simFlow) windDown() {
	for _, v := range slices.Clone(f.visits) {
		if !v.open {
			v.end(0)
		}
	}
	if len(f.visits) == 0 {
		f.close(0)
	}
}

// close cuts the flow's visits off. The holder has them back after a delay.
func (f *simFlow) close(delay float64) {
	if f.closed {
		return
	}
	w, c := f.worker, f.crawl
	f.closed = true
	w.flows, c.flows = without(w.flows, f), without(c.flows, f)
	for len(f.visits) > 0 {
		f.visits[0].end(delay)
	}
	w.slicer.Close(w.time(), f.flow)
	w.after(0, w.step)
}

// restUntil asks for a slot at the given time. The caller steps the Slicer.
func (v *visit) restUntil(when float64) {
	w := v.flow.worker
	if v.ended {
		return
	}
	if when > w.now {
		w.at(when, func() {
			v.restUntil(when)
			w.step()
		})
		return
	}
	if v.turn.recalled() {
		v.end(0)
		return
	}
	r := w.slicer.Request(w.time(), v.flow.flow, Options{Aborts: v.turn.aborts, Rest: duration(v.flow.crawl.delay), Owner: v})
	v.request = r
	w.queued = append(w.queued, r)
}

func (v *visit) losePatience(r *Request, waited float64) {
	f, w := v.flow, v.flow.worker
	switch {
	case r.state != waiting:
	case f.flow.Waiting() > f.reserve()+1 || f.crawl.holder != w && waited >= borrowedPatience || v.turn.recalled():
		v.end(0)
		w.step()
	default:
		w.after(crowdedPatience, func() { v.losePatience(r, waited+crowdedPatience) })
	}
}

func (v *visit) fetch() {
	w, c, r := v.flow.worker, v.flow.crawl, v.request
	latency := c.latency * w.between(0.9, 1.1)
	if w.exact {
		latency = c.latency
	}
	v.setOpen(true)
	w.requests++
	c.started = min(c.started, w.now)
	v.flow.feed()
	w.after(latency, func() {
		if v.ended || v.request != r {
			return
		}
		v.setOpen(false)
		w.slicer.Release(w.time(), r)
		w.spend(c.fetchCPU)
		v.turn.requests--
		v.turn.aborts = 0
		c.fetched(latency)
		if v.turn.requests == 0 || v.flow.ending {
			v.end(0)
		} else {
			v.restUntil(w.now + max(c.delay, w.backlog()))
		}
		w.step()
		v.flow.feed()
	})
}

func (v *visit) setOpen(open bool) {
	w, c := v.flow.worker, v.flow.crawl
	c.meter(w.now)
	change := 1
	if !open {
		change, v.lastEnd = -1, w.now
	}
	v.open = open
	c.open += change
	w.running += change
	if c.host != nil {
		c.host.log(w.now, open)
	}
}

func (v *visit) abort(r *Request) {
	if w := v.flow.worker; !v.ended && v.open && v.request == r {
		w.aborts++
		v.flow.crawl.aborts++
		v.turn.aborts++
		v.end(0)
		w.step()
	}
}

// end gives the turn back to the holder after a delay, and any slot at once.
func (v *visit) end(delay float64) {
	if v.ended {
		return
	}
	f, w, c := v.flow, v.flow.worker, v.flow.crawl
	v.ended = true
	if v.open {
		v.setOpen(false)
	}
	if v.request != nil {
		w.slicer.Release(w.time(), v.request)
	}
	f.visits = without(f.visits, v)
	if c.holder != w {
		delay += 0.001
	}
	w.after(delay, func() {
		c.takeBack(v.turn, v.lastEnd)
		f.backoff = 0
		f.feed()
	})
}
