package share

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// Whatever its caller does, in whatever order, the Slicer keeps to its ceiling, and wakes only flows that have room.
func TestSlicerKeepsItsInvariantsUnderRandomCalls(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		slots := 1 + random.IntN(70)
		s, now := NewSlicer(slots), simTime(0)
		flows := []*Flow{s.Open(now, FlowOptions{Crawl: "0"})}
		var open []*Request
		for range 1000 {
			now = now.Add(duration(random.ExpFloat64() * []float64{0, 0.001, 0.3}[random.IntN(3)]))
			switch call, f := random.IntN(100), flows[random.IntN(len(flows))]; {
			case call < 3:
				flows = append(flows, s.Open(now, FlowOptions{Crawl: fmt.Sprint(len(flows)), Weight: random.IntN(1000), Borrowed: call == 0}))
			case call < 4 && f.Running() == 0 && len(flows) > 1:
				s.Close(now, f)
				flows = without(flows, f)
			case call < 8:
				s.SetWeight(now, f, random.IntN(1000))
			case call < 11:
				s.Apply(now, randomGrants(random, len(flows), slots))
			case call < 70 || len(open) == 0:
				for range s.Room(now, f) {
					aborts := random.IntN(4)
					open = append(open, s.Start(now, f, aborts, aborts))
				}
			default:
				r := open[random.IntN(len(open))]
				s.Release(now, r, 0)
				open = without(open, r)
			}
			if len(open) > Ceiling(slots) || slices.Contains(open, nil) {
				t.Fatalf("seed %d: %d requests on %d slots, or one that had room did not start", seed, len(open), slots)
			}
			orders := s.Step(now)
			// A URL that has lost often enough loses again only if its flow is slow and over its booking, and another waits.
			evictable := func(f *Flow) bool {
				return len(s.blocked) > 0 && len(open) > slots && f.age(s.now) >= starvedSeconds && float64(f.Running()) > f.booked()
			}
			if r := orders.Abort; r != nil && (!slices.Contains(open, r) || r.Owner.(int) >= maxAborts && !evictable(r.flow)) {
				t.Fatalf("seed %d: aborted a request that may not be", seed)
			}
			if slices.ContainsFunc(orders.Wake, func(f *Flow) bool { return s.Room(now, f) == 0 }) {
				t.Fatalf("seed %d: woke a flow for nothing", seed)
			}
			if !orders.Next.IsZero() && !orders.Next.After(now) {
				t.Fatalf("seed %d: asked to be called at %v, at %v", seed, orders.Next, now)
			}
		}
	}
}

func randomGrants(random *rand.Rand, flows, slots int) *wire.Grants {
	grants := &wire.Grants{Level: float64(random.IntN(2)) * random.Float64()}
	for i := range flows {
		booked := float64(random.IntN(3)*slots) * random.Float64() / float64(flows)
		grants.Grants = append(grants.Grants, &wire.Grant{
			Crawl: fmt.Sprint(i), Slots: booked, Rate: booked * float64(1+random.IntN(2)), Borrowed: random.IntN(4) == 0,
		})
	}
	return grants
}

// granted returns a Slicer with a flow for each rate.
func granted(slots int, rates ...float64) (s *Slicer, flows []*Flow) {
	s, grants := NewSlicer(slots), &wire.Grants{Level: 1}
	for i, rate := range rates {
		grants.Grants = append(grants.Grants, &wire.Grant{Crawl: fmt.Sprint(i), Slots: rate, Rate: rate, Borrowed: true})
		flows = append(flows, s.Open(simTime(0), FlowOptions{Crawl: fmt.Sprint(i), Borrowed: true}))
	}
	s.Apply(simTime(0), grants)
	return s, flows
}

func startAll(s *Slicer, now time.Time, f *Flow) (started []*Request) {
	for s.Room(now, f) > 0 {
		started = append(started, s.Start(now, f, 0, nil))
	}
	return started
}

func TestNewCrawlStartsAtOnceOnAFullWorker(t *testing.T) {
	s, flows := granted(4, 100) // far more than the worker has, so that it takes all that it may
	if got := len(startAll(s, simTime(0), flows[0])); got != Ceiling(4)-1 {
		t.Fatalf("the giant has %d slots, want all but one of %d", got, Ceiling(4))
	}
	first, second := s.Open(simTime(0), FlowOptions{Crawl: "first"}), s.Open(simTime(0), FlowOptions{Crawl: "second"})
	r := s.Start(simTime(0), first, 0, nil)
	if r == nil || s.Room(simTime(0), second) != 0 {
		t.Fatal("one new crawl should have had the last slot, and only one")
	}
	s.Release(simTime(0.1), r, 0)
	if woken := s.Step(simTime(0.1)).Wake; !slices.Equal(woken, []*Flow{second}) {
		t.Errorf("the freed slot is offered to %v", woken)
	}
}

func TestBlockedFlowIsWokenWhenItIsDueWithoutPolling(t *testing.T) {
	s, flows := granted(4, 0.1, 3.9)
	r := s.Start(simTime(0), flows[0], 0, nil)
	startAll(s, simTime(0), flows[1])
	s.Release(simTime(1), r, 0)
	s.Release(simTime(1), flows[1].running[0], 0)
	flows[1].grant.MaxRequests = 3
	now, steps := simTime(1), 0
	for s.Room(now, flows[0]) == 0 {
		if orders := s.Step(now); len(orders.Wake) == 0 {
			now = orders.Next
		}
		if steps++; steps > 5 || now.IsZero() {
			t.Fatalf("after %d steps it is still blocked, and the next is at %v", steps, now)
		}
	}
	if waited := simSeconds(now) - 1; waited < 2 || waited > 15 {
		t.Errorf("a tenth of a slot waited %.1f s after a request of a second", waited)
	}
}

func TestTarpitLosesItsYoungestRequestsBeyondItsRate(t *testing.T) {
	s, flows := granted(16, 10, 6)
	tarpit := flows[0]
	var fetches []*Request
	for i := range 8 {
		aborts := i / 7 * maxAborts // The last has lost often enough.
		fetches = append(fetches, s.Start(simTime(float64(i)/100), tarpit, aborts, nil))
	}
	s.Apply(simTime(1), &wire.Grants{Grants: []*wire.Grant{{Crawl: "0", Slots: 3, Rate: 3, Borrowed: true}, {Crawl: "1", Slots: 13, Rate: 13, Borrowed: true}}})
	startAll(s, simTime(1), flows[1])
	if s.Step(simTime(1)).Abort != nil {
		t.Fatal("a request was aborted before its site had shown itself to be slow")
	}
	var aborted []*Request
	for now := simTime(30); ; {
		startAll(s, now, flows[1])
		r := s.Step(now).Abort
		if r == nil {
			break
		}
		s.Release(now, r, 0)
		aborted = append(aborted, r)
	}
	if want := []*Request{fetches[6], fetches[5], fetches[4], fetches[3]}; !slices.Equal(aborted, want) {
		t.Errorf("%d requests were aborted, or not the youngest, and %d are left", len(aborted), tarpit.Running())
	}
}

func TestLongDownloadLeavesItsCrawlLittleDebt(t *testing.T) {
	s, flows := granted(1, 0.5, 0.5)
	f := flows[0]
	for i := range latencySamples {
		s.Release(simTime(float64(i)+0.1), s.Start(simTime(float64(i)), f, 0, nil), 0)
	}
	s.Start(simTime(10), flows[1], 0, nil)
	download := s.Start(simTime(10), f, 0, nil)
	for now := 10.0; now < 610; now++ {
		s.Step(simTime(now))
	}
	s.Release(simTime(610), download, 0)
	now := 610.0
	for ; s.Room(simTime(now), f) == 0 && now < 1000; now++ {
	}
	if now > 610+longestSeconds {
		t.Errorf("after ten minutes at twice its rate, the crawl waited %.0f s", now-610)
	}
}

func TestEndlessDownloadsDoNotStarveTheirNeighbour(t *testing.T) {
	s, flows := granted(4, 0.25, 0.25, 0.25, 0.25, 3)
	for _, f := range flows[:4] {
		s.Start(simTime(0), f, maxAborts, nil)
	}
	var open []*Request
	for now := 0.0; now < 3600; now += 0.5 {
		for _, r := range open {
			s.Release(simTime(now), r, 0)
		}
		if now == 3000 {
			s.Usage(simTime(now))
		}
		open = startAll(s, simTime(now), flows[4])
	}
	if got := s.Usage(simTime(3600))[4].Busy; got < 2 {
		t.Errorf("after an hour, a crawl that is granted 3 slots has %.1f", got)
	}
}

// The leader has ended a loan and granted it again, and the first loan's downloads still fill the worker.
func TestACrawlsNewLoanEvictsNoDownloadOfItsOldOne(t *testing.T) {
	for waiter, wantAbort := range map[string]bool{"0": false, "1": true} {
		s, flows := granted(1, 1, 1)
		s.Close(simTime(0), flows[1])
		for range 2 {
			if s.Start(simTime(0), flows[0], 0, nil) == nil {
				t.Fatal("the first loan has no room for two downloads")
			}
		}
		next, aborted := s.Open(simTime(1), FlowOptions{Crawl: waiter, Borrowed: true}), false
		for now := 1.0; now < 120 && !aborted; now += 0.5 {
			s.Room(simTime(now), next)
			aborted = s.Step(simTime(now)).Abort != nil
		}
		if aborted != wantAbort {
			t.Errorf("a download of crawl 0 was aborted for crawl %s: %v", waiter, aborted)
		}
	}
}

func TestUsageIsSlotTimeSinceTheLastReport(t *testing.T) {
	s, flows := granted(1, 1)
	s.Release(simTime(3), s.Start(simTime(0), flows[0], 0, nil), time.Second)
	if usage := s.Usage(simTime(4)); len(usage) != 1 || usage[0].Busy != 0.5 || math.Abs(usage[0].Earned-1) > 0.01 || usage[0].Granted != 1 {
		t.Errorf("got %v, want half of one slot busy", usage)
	}
	if usage := s.Usage(simTime(10)); usage[0].Busy != 0 || !usage[0].Full {
		t.Errorf("got %v for six idle seconds", usage)
	}
}

// BenchmarkSlicerRequest is one request's calls, among 2,000 flows on 2,400 slots at 3,000 requests a second.
func BenchmarkSlicerRequest(b *testing.B) {
	s, flows := granted(2400, slices.Repeat([]float64{1.2}, 2000)...)
	now := simTime(0)
	var open []*Request
	for _, f := range flows {
		open = append(open, s.Start(now, f, 0, nil))
	}
	for i := 0; b.Loop(); i = (i + 1) % len(flows) {
		now = now.Add(time.Second / 3000)
		s.Release(now, open[i], 0)
		open[i] = s.Start(now, flows[i], 0, nil)
		s.Step(now)
	}
}
