package gate

import (
	"testing"
	"time"
)

// besideAFarWorker has three crawls of a near worker share a host with three of one whose calls take so much longer.
func besideAFarWorker(p Policy, up, down time.Duration) *sim {
	s := newSim(simConfig{seed: 1, workers: 2})
	s.workers[1].up, s.workers[1].down = up, down
	s.addSite("a", site{latency: 400 * ms})
	for range 6 {
		s.crawl(p)
	}
	s.run(window + time.Minute)
	return s
}

func TestAFarWorkersCrawlsGetTheirPartOfAHostsTurns(t *testing.T) {
	for _, p := range []Policy{{1, 1, 100 * ms}, {1, 1, second}, {1, 4, 200 * ms}} {
		for _, way := range [][2]time.Duration{{250 * ms, 0}, {0, 250 * ms}, {300 * ms, 300 * ms}} {
			s := besideAFarWorker(p, way[0], way[1])
			if part := worstPart(s.tallies()); part < 0.9 {
				t.Errorf("%v, with delays of %v: a crawl had %.2f of its part", p, way, part)
			}
			if err := s.audit(); err != nil {
				t.Errorf("%v, with delays of %v: %v", p, way, err)
			}
		}
	}
}

// No clock tells how much of a round trip lies in each direction, so a turn must lose one. It need not lose a second to collect its ticket.
func TestAFarWorkerCollectsItsTicketDuringTheRest(t *testing.T) {
	const roundTrip = 250 * ms
	s := besideAFarWorker(Policy{1, 1, second}, roundTrip/2, roundTrip/2)
	var idle time.Duration
	for i, r := range s.log[1:] {
		idle += r.start - s.log[i].end - second
	}
	if each := idle / time.Duration(len(s.log)/2); each > roundTrip*5/4 {
		t.Errorf("the host idles for %v for each of the far worker's turns", each)
	}
}

func TestAWorkerThatHasStoodStillOnceIsNotWaitedForLonger(t *testing.T) {
	var r reach
	r.ask(second)
	if r.hear(4 * second); r.slowest > notice {
		t.Errorf("its offers now last %v longer", r.slowest)
	}
}

func TestPolitenessHoldsWithFarWorkersThroughFaults(t *testing.T) {
	judgeStorms(t, func(seed uint64) *sim {
		s := newSim(simConfig{seed: seed, workers: 4, mixed: seed%2 == 0})
		s.tenants = []string{"a", "b", "c"}
		for _, w := range s.workers[:2] {
			w.up, w.down = pick(s, 0, 100*ms, 250*ms), pick(s, 0, 100*ms, 250*ms)
		}
		return s.storm()
	})
}
