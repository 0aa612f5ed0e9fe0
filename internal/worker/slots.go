package worker

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/share"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// requestOverhead is about how much longer a request holds its slot than it is open
// at a nearby site. Charged for that, a crawl of a 20 ms site would get 3% too little.
const requestOverhead = 600 * time.Microsecond

// slots runs the slicer on the real clock.
type slots struct {
	mu     sync.Mutex
	slicer *share.Slicer
	flows  map[string]*slotFlow
	timer  *time.Timer
	due    time.Time
}

// A slotFlow is a crawl as the slicer sees it. While a partition moves here or
// away, a holding and a borrowing may use the same one.
type slotFlow struct {
	*share.Flow
	users int
	// maxClaims, unless 0, is how many claims may run or wait before the flow
	// leaves further visits to other workers.
	maxClaims atomic.Int32
	// entitled, unless 0, is the slots that the crawl's weight is worth while they are short.
	entitled atomic.Int32
	standby  atomic.Bool // as the slicer was last told
}

// A claim is one request's wait for a slot, and then the slot.
type claim struct {
	request *share.Request
	granted chan struct{}
	visit   *visit
}

func newSlots(n int) *slots {
	s := &slots{slicer: share.NewSlicer(n), flows: map[string]*slotFlow{}}
	// Not 0: under testing/synctest, Go 1.26's race detector can crash when several
	// goroutines start a timer that is already due, as a simulated cluster's workers would.
	s.timer = time.AfterFunc(time.Nanosecond, func() { s.change(func(time.Time) { s.due = time.Time{} }) })
	return s
}

// change alters the slicer and carries out what it then decides.
func (s *slots) change(alter func(now time.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	alter(now)
	start, abort, next := s.slicer.Step(now)
	for _, r := range start {
		c := r.Owner.(*claim)
		close(c.granted)
		c.visit.flow.started()
	}
	for _, r := range abort {
		r.Owner.(*claim).visit.abort()
	}
	if !next.IsZero() && wait.Earliest(s.due, next) != s.due {
		s.due = next
		s.timer.Reset(next.Sub(now))
	}
}

func (s *slots) open(crawl string, weight int) (f *slotFlow) {
	s.change(func(now time.Time) {
		if f = s.flows[crawl]; f == nil {
			f = &slotFlow{Flow: s.slicer.Open(now, crawl, weight)}
			s.flows[crawl] = f
		}
		f.users++
	})
	return f
}

func (s *slots) close(crawl string) {
	s.change(func(now time.Time) {
		f := s.flows[crawl]
		if f.users--; f.users == 0 {
			s.slicer.Close(now, f.Flow)
			delete(s.flows, crawl)
		}
	})
}

func (s *slots) setWeight(f *slotFlow, weight int) {
	s.change(func(now time.Time) { s.slicer.SetWeight(now, f.Flow, weight) })
}

func (s *slots) announce(f *slotFlow, at time.Time) {
	s.change(func(now time.Time) { s.slicer.Announce(now, f.Flow, at) })
}

func (s *slots) standBy(f *slotFlow, on bool) {
	if f.standby.Swap(on) != on {
		s.change(func(time.Time) { s.slicer.StandBy(f.Flow, f.standby.Load()) })
	}
}

// swap gives up old, if it is not nil, and asks for a slot for the visit's
// task, if that is not nil. Doing both at once lets a visit that does not rest
// compete for the slot that it has just had.
func (s *slots) swap(old *claim, v *visit, task *wire.Task) (c *claim) {
	s.change(func(now time.Time) {
		if old != nil {
			s.slicer.Release(now, old.request)
			old.visit.flow.released(old)
		}
		if task != nil {
			c = &claim{granted: make(chan struct{}), visit: v}
			options := share.Options{Aborts: int(task.Aborts), Rest: time.Duration(v.lent.DelayNs), Overhead: requestOverhead, Owner: c}
			c.request = s.slicer.Request(now, v.flow.slots.Flow, options)
			v.flow.waiting.Add(1)
		}
	})
	return c
}

func (s *slots) release(c *claim) { s.swap(c, nil, nil) }

func (s *slots) apply(grants *wire.Grants) {
	byCrawl := map[string]*wire.Grant{}
	for _, g := range grants.Grants {
		byCrawl[g.Crawl] = g
	}
	s.change(func(now time.Time) {
		s.slicer.Apply(now, grants)
		for crawl, f := range s.flows {
			g := byCrawl[crawl]
			f.maxClaims.Store(g.GetMaxRequests())
			f.entitled.Store(int32(min(math.Ceil(grants.Level*float64(g.GetWeight())), math.MaxInt32)))
		}
	})
}

func (s *slots) usage() (usage []*wire.FlowUsage) {
	s.change(func(now time.Time) { usage = s.slicer.Usage(now) })
	return usage
}
