package root

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

// Answers are lost, roots are replaced, and visits outlast what was allowed. The last part wants no slots.
func TestThePartsShareMaxSlotsAndNeverPassIt(t *testing.T) {
	seeds := uint64(30)
	if long.Wanted() {
		seeds = 200
	}
	for seed := range seeds {
		random, now := rand.New(rand.NewPCG(seed, 336)), time.Unix(1, 0)
		limit, parts := 1+random.IntN(12), make([]*wire.SlotUse, 2+random.IntN(5))
		settings := Settings{Limits: crawl.Limits{MaxSlots: &limit}, Run: true, Parts: len(parts)}
		for i := range parts {
			parts[i] = &wire.SlotUse{Limit: int64(limit), Wanted: int64(min(len(parts)-1-i, 1) * 20)}
		}
		const steps = 6000
		r, used, all := Open(now, settings, nil, nil), make([]int64, len(parts)), int64(0)
		for step := range int64(steps) {
			if now = now.Add(200 * time.Millisecond / time.Duration(len(parts))); random.IntN(2000) == 0 {
				r = Open(now, settings, nil, nil)
			}
			n := random.IntN(len(parts))
			p := parts[n]
			report := reportOf(n+1, &wire.Position{}, &wire.PartStatus{Slots: &wire.SlotUse{Limit: p.Limit, Allowed: p.Allowed, Open: p.Open, Wanted: p.Wanted}})
			report.Number = step
			if adoptAll(t, r, now, report); random.IntN(10) > 0 {
				p.Allowed = r.Answer(now, report).SlotsAllowed
			}
			if busy := min(p.Allowed, p.Wanted); busy > p.Open || random.IntN(4) > 0 {
				p.Open = busy
			}
			var open int64
			for i, p := range parts {
				open, used[i] = open+p.Open, used[i]+p.Open
			}
			if all += open; open > int64(limit) {
				t.Fatalf("seed %d: %d of %d slots are in use", seed, open, limit)
			}
		}
		for i, slots := range used[:len(parts)-1] {
			if fair := int64(steps * limit / (len(parts) - 1)); slots < fair/2 || all < int64(steps*limit*3/4) {
				t.Errorf("seed %d: part %d has used %d, of a fair %d, and all parts %d", seed, i+1, slots, fair, all)
			}
		}
	}
}
