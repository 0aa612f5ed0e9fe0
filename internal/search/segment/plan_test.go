package segment

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestJobsThatEndEarlyOrAreLostStillCoverEachCrawlOnce(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		members := Members{}
		for i := range 1 + random.IntN(3) {
			members[fmt.Sprint(i)] = &wire.Member{Crawl: fmt.Sprint(i), Urls: 1, Bytes: 1 + random.Int64N(5*portionBytes)}
		}
		var made []*wire.Portion
		for gaps := members.Gaps(nil); len(gaps) > 0; gaps = members.Gaps(made) {
			for p := range gaps[random.IntN(len(gaps))].Portions {
				if end := p.From + 1 + random.Int64N(2*portionBytes); end < min(p.Until, p.Bytes) {
					p.Until = end
				}
				if random.IntN(3) > 0 {
					made = append(made, p)
				}
			}
		}
		for id := range members {
			for from := int64(0); from < math.MaxInt64; {
				i := slices.IndexFunc(made, func(p *wire.Portion) bool { return p.Crawl == id && p.From == from })
				if i < 0 {
					t.Fatalf("seed %d: no portion of %s begins at %d", seed, id, from)
				}
				from = made[i].Until
				made = slices.Delete(made, i, i+1)
			}
		}
		if len(made) > 0 {
			t.Fatalf("seed %d: %v overlap others", seed, made)
		}
	}
}

func TestThousandsOfRunsLeaveFewSegmentsAndAreEachWrittenFewTimes(t *testing.T) {
	const runs = 5000
	for _, busy := range []bool{false, true} {
		random := rand.New(rand.NewPCG(1, 0))
		var inputs []*wire.SearchJob_Input
		var added, written int64
		most := 0
		for range runs {
			bytes := int64(1000) << random.IntN(8)
			inputs, added = append(inputs, &wire.SearchJob_Input{Segment: &wire.Segment{Bytes: bytes}}), added+bytes
			for due, _ := Due(time.Time{}, inputs, busy); len(due) > 0; due, _ = Due(time.Time{}, inputs, busy) {
				for _, m := range due {
					inputs = slices.DeleteFunc(inputs, func(in *wire.SearchJob_Input) bool { return slices.Contains(m, in) })
					inputs, written = append(inputs, &wire.SearchJob_Input{Segment: &wire.Segment{Bytes: m.Bytes()}}), written+m.Bytes()
				}
			}
			most = max(most, len(inputs))
		}
		t.Logf("busy %t: at most %d segments, and each byte merged %d times", busy, most, written/added)
		if most > 32 || written > 20*added {
			t.Fail()
		}
	}
}

func TestALargeSegmentIsErasedWithinADayButNotAfterEachDeletion(t *testing.T) {
	made := time.Unix(1e9, 0)
	inputs := []*wire.SearchJob_Input{{Segment: &wire.Segment{Bytes: 100 << 30, Made: made.UnixNano()}, Dead: []int32{0}}}
	due, again := Due(made.Add(time.Hour), inputs, false)
	if later, _ := Due(again, inputs, true); len(due) != 0 || again.Sub(made) != 24*time.Hour || len(later) != 1 {
		t.Errorf("%v are due, and %v after %v", due, later, again.Sub(made))
	}
}
