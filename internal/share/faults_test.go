package share

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

// isolate cuts the workers off from each other for a time, but not from the leader.
func (s *sim) isolate(from, until float64) {
	for _, w := range s.workers {
		s.at(from, func() { w.isolated = true })
		s.at(until, func() { w.isolated = false })
	}
}

func TestGiantsHaveTheirBorrowersBackSoonAfterABriefPartition(t *testing.T) {
	for _, giants := range []int{1, 2} {
		t.Run(fmt.Sprint(giants, " giants"), func(t *testing.T) {
			simulate(t, simConfig{workers: 6, slots: 24}, func(t *testing.T, s *sim) {
				for i := range giants {
					s.addOn(s.workers[i], giant(1+i, 0.8))
				}
				s.isolate(20, 26)
				s.run(70)
				s.judge(t, 27).mustBeFair(t)
			})
		})
	}
}

func TestCrawlCatchesUpAfterLosingItsHolder(t *testing.T) {
	p := plannerOf(50, "a", "lost", "b")
	orphan, rival := wants("orphan", 1, 1000), wants("rival", 1, 1000)
	round(p, 0, holds("a", rival), holds("lost", orphan), holds("b"))
	p.Leave("lost")
	a, b := holds("a", rival), holds("b", orphan)
	a.Flows = []*wire.FlowUsage{{Crawl: "rival", Busy: 50, Waiting: 1}}
	b.Flows = []*wire.FlowUsage{{Crawl: "orphan", Busy: 50, Waiting: 1}}
	var extra float64 // slot-seconds
	for i := range 600 {
		round(p, 4+float64(i)/2, a, b)
		got, _ := p.Standing("orphan")
		other, _ := p.Standing("rival")
		if extra += (got.Share - other.Share) / 2; other.Share < 49 {
			t.Fatalf("the rival is owed only %.1f of its 50 slots", other.Share)
		}
	}
	if extra < 180 || extra > 220 {
		t.Errorf("after 4 s without its 50 slots, it was owed %.0f slot-seconds more than its rival", extra)
	}
}

// The first reports after the ledger has stood still show no request anywhere.
func TestLeaderThatWasPausedDoesNotJudgeDemandByOneReport(t *testing.T) {
	p := plannerOf(10, "a")
	report := func(seconds, busy, waiting float64) {
		usage := holds("a", wants("c", 1, 100), wants("rival", 1, 100))
		usage.Flows = []*wire.FlowUsage{{Crawl: "c", Busy: busy, Waiting: waiting}, {Crawl: "rival", Busy: 5, Waiting: 1}}
		round(p, seconds, usage)
	}
	for i := range 10 {
		report(float64(i)/2, 5, 1)
	}
	report(10, 0, 0)
	for i := range 10 {
		report(10.5+float64(i)/2, 5, 1)
		if got, _ := p.Standing("c"); got.Share != 5 {
			t.Fatalf("%d reports after the pause, its share is %.1f of 10 slots", i+1, got.Share)
		}
	}
}
