package share

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// Whatever its caller does, in whatever order, the Slicer keeps its hard limits
// and leaves no slot idle for long while a request could use it.
func TestSlicerKeepsItsInvariantsUnderRandomCalls(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		slots := 1 + random.IntN(70)
		s, now := NewSlicer(slots), simTime(0)
		var flows []*Flow
		var requests []*Request
		holding := map[*Request]bool{}
		step := func() (next time.Time) {
			start, abort, next := s.Step(now)
			for _, r := range start {
				f := r.flow
				if holding[r] || !slices.Contains(requests, r) || f.closed {
					t.Fatalf("seed %d: started a request that may not start", seed)
				}
				holding[r] = true
			}
			if len(holding) > slots {
				t.Fatalf("seed %d: %d requests on %d slots", seed, len(holding), slots)
			}
			if slices.ContainsFunc(abort, func(r *Request) bool { return !holding[r] || r.Aborts >= 2*maxAborts }) {
				t.Fatalf("seed %d: aborted a request that may not be", seed)
			}
			if !next.IsZero() && !next.After(now) {
				t.Fatalf("seed %d: asked to be called at %v, at %v", seed, next, now)
			}
			return next
		}
		for range 1000 {
			now = now.Add(duration(random.ExpFloat64() * []float64{0, 0.001, 0.3}[random.IntN(3)]))
			switch call := random.IntN(100); {
			case call < 3 || len(flows) == 0:
				flows = append(flows, s.Open(now, fmt.Sprint(len(flows)), random.IntN(1000)))
			case call < 4:
				s.Close(now, flows[random.IntN(len(flows))])
			case call < 8:
				s.SetWeight(now, flows[random.IntN(len(flows))], random.IntN(1000))
			case call < 11:
				s.Apply(now, randomGrants(random, len(flows), slots))
			case call < 60 || len(requests) == 0:
				requests = append(requests, s.Request(now, flows[random.IntN(len(flows))], Options{Aborts: random.IntN(6)}))
			default:
				r := requests[random.IntN(len(requests))]
				s.Release(now, r)
				requests = without(requests, r)
				delete(holding, r)
			}
			step()
		}
		for next, end := step(), now.Add(2*time.Minute); !next.IsZero() && next.Before(end); next = step() {
			now = next
		}
		if slices.ContainsFunc(flows, (*Flow).ready) && len(holding) < slots-max(1, slots/32) {
			t.Errorf("seed %d: requests wait while only %d of %d slots are busy", seed, len(holding), slots)
		}
	}
}

func randomGrants(random *rand.Rand, flows, slots int) *wire.Grants {
	grants := &wire.Grants{Level: float64(random.IntN(2)) * random.Float64()}
	for i := range flows {
		if random.IntN(4) > 0 {
			share := float64(random.IntN(3)*slots) * random.Float64() / float64(flows)
			grants.Grants = append(grants.Grants, &wire.Grant{
				Crawl: fmt.Sprint(i), Slots: share, Ceiling: float64(random.IntN(2)) * 2 * share, Borrowed: random.IntN(2) == 0,
			})
		}
	}
	return grants
}

func TestNewcomerAbortsTheYoungestFetchThatWasNeverAborted(t *testing.T) {
	s := NewSlicer(3)
	s.Apply(simTime(0), &wire.Grants{Level: 1, Grants: []*wire.Grant{{Crawl: "tarpit", Slots: 3, LatencyS: 30}}})
	tarpit := s.Open(simTime(0), "tarpit", 1)
	var fetches []*Request
	for i, aborts := range []int{0, 0, 1} {
		fetches = append(fetches, s.Request(simTime(float64(i)), tarpit, Options{Aborts: aborts}))
		s.Step(simTime(float64(i)))
	}

	now := simTime(5)
	first := s.Request(now, s.Open(now, "new", 1), Options{})
	_, abort, next := s.Step(now)
	if len(abort) > 0 || next.Sub(now) > 250*time.Millisecond {
		t.Fatalf("aborted %d at once and will look again in %v", len(abort), next.Sub(now))
	}
	start, abort, _ := s.Step(next)
	if len(start) > 0 || !slices.Equal(abort, fetches[1:2]) {
		t.Fatalf("started %v and aborted %v, want only %v aborted", start, abort, fetches[1])
	}
	s.Release(next, abort[0])
	if start, _, _ := s.Step(next); !slices.Equal(start, []*Request{first}) {
		t.Errorf("the freed slot went to %v", start)
	}
}

func TestUsageIsSlotTimeSinceTheLastReport(t *testing.T) {
	s := NewSlicer(1)
	f := s.Open(simTime(0), "a", 1)
	first, second := s.Request(simTime(0), f, Options{}), s.Request(simTime(0), f, Options{})
	s.Step(simTime(0))
	s.Release(simTime(1), second)
	s.Release(simTime(3), first)
	if usage := s.Usage(simTime(4)); len(usage) != 1 || usage[0].Busy != 0.75 || usage[0].Waiting != 0.25 {
		t.Errorf("got %v, want busy 0.75 and waiting 0.25", usage)
	}
	if usage := s.Usage(simTime(5)); len(usage) != 0 {
		t.Errorf("got %v for an idle second", usage)
	}
}

// BenchmarkSlicerRequest is one request's Release, Request and Step, among
// 2,000 backlogged flows on 64 slots at 3,000 requests a second.
func BenchmarkSlicerRequest(b *testing.B) {
	s, now := NewSlicer(64), simTime(0)
	grants := &wire.Grants{Level: 0.032}
	for i := range 2000 {
		grants.Grants = append(grants.Grants, &wire.Grant{Crawl: fmt.Sprint(i), Slots: 0.032})
	}
	s.Apply(now, grants)
	for _, g := range grants.Grants {
		f := s.Open(now, g.Crawl, 1)
		s.Request(now, f, Options{})
		s.Request(now, f, Options{})
	}
	running, _, _ := s.Step(now)
	for b.Loop() {
		now = now.Add(time.Second / 3000)
		s.Release(now, running[0])
		s.Request(now, running[0].flow, Options{})
		start, _, _ := s.Step(now)
		running = append(running[1:], start...)
	}
}

func TestSpareSlotsOfAQuickFlowDoNotShutOutASlowOne(t *testing.T) {
	now, s := simTime(0), NewSlicer(16)
	s.Apply(now, &wire.Grants{Grants: []*wire.Grant{
		{Crawl: "slow", Slots: 12, LatencyS: 20}, {Crawl: "quick", Slots: 4, LatencyS: 0.1},
	}})
	slow, quick := s.Open(now, "slow", 1), s.Open(now, "quick", 1)
	for range 1000 {
		s.Request(now, quick, Options{})
	}
	running, _, _ := s.Step(now)
	for range 12 {
		s.Request(now, slow, Options{})
	}
	s.headroom = 3
	for range 100 {
		now = now.Add(10 * time.Millisecond)
		if len(running) > 0 {
			s.Release(now, running[0])
			running = running[1:]
		}
		start, _, _ := s.Step(now)
		running = append(running, slices.DeleteFunc(start, func(r *Request) bool { return r.flow == slow })...)
	}
	if slow.Running() < 8 {
		t.Errorf("after a second the slow flow has %d of its 12 slots, and the quick one %d of its 4", slow.Running(), quick.Running())
	}
}

func TestTarpitCannotSitOnSlotsBeyondItsGrant(t *testing.T) {
	now, s := time.Unix(0, 0), NewSlicer(64)
	tarpit, quick := s.Open(now, "tarpit", 1), s.Open(now, "quick", 1)
	for range 6 {
		s.Request(now, tarpit, Options{})
	}
	s.Step(now)
	s.Apply(now, &wire.Grants{Grants: []*wire.Grant{{Crawl: "tarpit", Slots: 2, Weight: 1}, {Crawl: "quick", Slots: 62, Weight: 1}}})
	var ending []*Request
	for range 100 {
		now = now.Add(100 * time.Millisecond)
		for _, r := range ending {
			s.Release(now, r)
		}
		for quick.Waiting() < 70 {
			s.Request(now, quick, Options{})
		}
		start, abort, _ := s.Step(now)
		ending = append(start, abort...)
	}
	if tarpit.Running() != 2 {
		t.Errorf("the tarpit holds %d slots, with a grant of 2", tarpit.Running())
	}
}

func TestRaisedCrawlGoesBeforeOthersCredit(t *testing.T) {
	s := NewSlicer(4)
	s.Apply(simTime(0), &wire.Grants{Level: 0.2, Grants: []*wire.Grant{
		{Crawl: "small", Slots: 0.2, Weight: 1, Borrowed: true},
		{Crawl: "raised", Slots: 0.2, Weight: 1, Borrowed: true},
	}})
	small := s.Open(simTime(0), "small", 1)
	raised := s.Open(simTime(5), "raised", 1)
	s.Request(simTime(5), raised, Options{})
	s.Step(simTime(5))
	s.Request(simTime(5), small, Options{})
	s.SetWeight(simTime(5), raised, 10)
	s.Request(simTime(5), raised, Options{})
	if start, _, _ := s.Step(simTime(5)); len(start) == 0 || start[0].flow != raised {
		t.Error("the raised crawl did not get the first slot")
	}
}
