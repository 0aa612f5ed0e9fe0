package pipeline

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/share"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// requestOverhead is about how much longer a request holds its slot than it is open
// at a nearby site. If it were charged for that, a crawl of a 20 ms site would get 3% too little.
const requestOverhead = 600 * time.Microsecond

// connectOverhead bounds what opening a connection adds to that, which each visit does about once.
const connectOverhead = 30 * time.Millisecond

// takeOverhead returns the part of a request's time that is not charged. That is a tenth at most, so the visit's later requests get the rest.
func (v *visit) takeOverhead(held time.Duration) time.Duration {
	owed := min(v.connecting, connectOverhead)
	overhead := min(requestOverhead+owed, held/10)
	v.connecting = owed - max(overhead-requestOverhead, 0)
	return overhead
}

// Slots divides a worker's slots among its crawls. It runs a share.Slicer, which makes
// the decisions, on the real clock.
type Slots struct {
	mu     sync.Mutex
	slicer *share.Slicer
	level  float64 // slots that a unit of weight is worth; 0 while there are enough for all
	timer  *time.Timer
	due    time.Time // when the timer fires; zero if it is not set
}

func newSlots(n int) *Slots {
	s := &Slots{slicer: share.NewSlicer(n)}
	// The delay is not 0: under testing/synctest, Go 1.26's race detector can crash when several
	// goroutines start a timer that is already due, as a simulated cluster's workers would.
	s.timer = time.AfterFunc(time.Nanosecond, func() { s.change(func(time.Time) { s.due = time.Time{} }) })
	return s
}

// change alters the slicer and carries out what it then decides.
func (s *Slots) change(alter func(now time.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	alter(now)
	orders := s.slicer.Step(now)
	for _, f := range orders.Wake {
		f.Owner.(*Pipeline).opts.Wake()
	}
	if orders.Abort != nil {
		switch owner := orders.Abort.Owner.(type) {
		case *visit:
			owner.abort()
		case func():
			owner()
		}
	}
	if !orders.Next.IsZero() && wait.Earliest(s.due, orders.Next) != s.due {
		s.due = orders.Next
		s.timer.Reset(s.due.Sub(now))
	}
}

// Apply makes the slots follow the leader's latest grants.
func (s *Slots) Apply(grants *wire.Grants) {
	s.change(func(now time.Time) {
		s.slicer.Apply(now, grants)
		s.level = grants.Level
	})
}

// NoteDemands tells the slots what the held crawls want.
func (s *Slots) NoteDemands(demands []*wire.Demand) {
	s.change(func(now time.Time) { s.slicer.NoteDemands(now, demands) })
}

// Usage returns what each crawl has used since the last call.
func (s *Slots) Usage() (usage []*wire.FlowUsage) {
	s.change(func(now time.Time) { usage = s.slicer.Usage(now) })
	return usage
}

// Behind returns the part of the small crawls whose responses wait long for the CPU.
func (s *Slots) Behind() (part float64) {
	s.change(func(time.Time) { part = s.slicer.Behind() })
	return part
}

// Reserve finds a place under the ceiling for the request of an import, whose file has been cut short so many times. That has its
// turn at a host by now, so it does not wait for long, but returns nil. If a crawl needs the slot, cut is called, and must not block.
func (s *Slots) Reserve(ctx context.Context, tenant string, cuts int, cut func()) (release func()) {
	const patience, pollInterval = 2 * time.Second, 5 * time.Millisecond
	var place *share.Place
	if s.change(func(now time.Time) { place = s.slicer.Reserve(now, tenant, cuts, cut) }); place == nil {
		return nil
	}
	release = func() { s.change(func(now time.Time) { s.slicer.Unreserve(now, place) }) }
	for began := time.Now(); s.overfull(); {
		if time.Since(began) >= patience || !wait.Sleep(ctx, pollInterval) {
			release()
			return nil
		}
	}
	return release
}

func (s *Slots) overfull() (overfull bool) {
	s.change(func(time.Time) { overfull = s.slicer.Overfull() })
	return overfull
}

func (p *Pipeline) openFlow() {
	s, options := p.shared.Slots, share.FlowOptions{Crawl: string(p.opts.partition()), Tenant: p.opts.Tenant, Weight: p.opts.Weight, Borrowed: p.opts.Borrowed, Owner: p}
	options.CPUTime, options.IsBehind = p.CPUTime, p.backlog.isBehind
	s.change(func(now time.Time) { p.flow = s.slicer.Open(now, options) })
}

func (p *Pipeline) closeFlow() {
	s := p.shared.Slots
	s.change(func(now time.Time) { s.slicer.Close(now, p.flow) })
}

// SetWeight changes the crawl's weight in the division of this worker's slots.
func (p *Pipeline) SetWeight(weight int) {
	s := p.shared.Slots
	s.change(func(now time.Time) { s.slicer.SetWeight(now, p.flow, weight) })
}

// swapSlot gives up the visit's slot, if it has one, and tries to get one for the next task, unless that
// is nil. Doing both in one step lets a visit that does not rest keep the slot that it has just had.
func (p *Pipeline) swapSlot(v *visit, next *wire.Task) {
	s := p.shared.Slots
	s.change(func(now time.Time) {
		if v.slot != nil {
			held := now.Sub(v.slotAt)
			overhead := v.takeOverhead(held)
			s.slicer.Release(now, v.slot, overhead)
			v.slot, v.end.SlotUs = nil, v.end.SlotUs+(held-overhead).Microseconds()
			if p.flow.DemandIsMet() {
				p.Meter().NoteRound(held + time.Duration(v.lent.DelayNs))
			}
		}
		if next != nil {
			v.slot, v.slotAt = s.slicer.Start(now, p.flow, int(next.Aborts), v), now
		}
	})
}

// VisitsWanted returns how many more visits the pipeline could begin at once. Any others are better left
// to another worker. If it returns 0, Wake is called when that may have changed, or a visit ends.
func (p *Pipeline) VisitsWanted() (wanted int) {
	if !p.hasRoom() {
		return 0
	}
	s, cpuBound := p.shared.Slots, p.backlog.recentlyFull()
	s.change(func(now time.Time) {
		wanted = s.slicer.Room(now, p.flow)
		// A crawl that fetches faster than the CPU can follow earns credit each time that it is stopped.
		// Spending that in a burst would only stop it again, and keep its neighbours waiting meanwhile.
		if cpuBound && s.level > 0 {
			wanted = min(wanted, max(0, int(math.Ceil(s.level*float64(p.flow.Weight)))-p.flow.Running()))
		}
	})
	return wanted
}
