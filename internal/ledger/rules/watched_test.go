package rules_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// Each step is ten minutes that really pass. Before some, the clock jumps or the machines are off.
func TestAnAgeCountsOnlyTheTimeThatALeaderHasSeenPass(t *testing.T) {
	const step, steps = 10 * time.Minute, 144
	for seed := range uint64(20) {
		b, random := newBook(t, 10), rand.New(rand.NewPCG(seed, 0))
		now, often, backwards := b.env.Now, seed%2 == 0, seed%4 >= 2
		var stamps []time.Time
		for i := range 1000 {
			if often && random.IntN(2) == 0 || random.IntN(200) == 0 {
				jump := time.Duration(1+random.IntN(1000)) * time.Hour
				if backwards && random.IntN(2) == 0 {
					jump = -jump
				}
				now = now.Add(jump)
			}
			now = now.Add(step)
			stamps = append(stamps, now)
			for range 2 { // before and after the note
				then := b.Clock.Ago(now, steps*step)
				for _, young := range stamps[max(0, i-steps+1):] {
					if young.Before(then) {
						t.Fatalf("seed %d, step %d: %v counts as a day before %v", seed, i, young, now)
					}
				}
				if !backwards && i >= 4*steps && !stamps[i-4*steps].Before(then) {
					t.Fatalf("seed %d, step %d: four days do not count as one", seed, i)
				}
				b.do(func(s *rules.State, t *rules.Tx) { s.Clock.NoteTime(t, now) })
			}
		}
	}
}
