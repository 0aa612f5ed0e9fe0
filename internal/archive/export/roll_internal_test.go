package export

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestARollTellsWhichIDsHaveBeenAdded(t *testing.T) {
	random := rand.New(rand.NewPCG(5204, 1))
	for _, had := range []int{0, 1, 40, 3000} {
		for late := range maxLate + 2 {
			ids := make([]string, had+late)
			for i := range ids {
				ids[i] = fmt.Sprintf("%016x", random.Uint64())
			}
			want := ids[had:]
			if late > maxLate {
				want = nil
			}
			if got := parseRoll(rollOf(ids[:had]).String()).lacks(ids); !slices.Equal(got, want) {
				t.Errorf("%d were added to %d: got %v, want %v", late, had, got, want)
			}
		}
	}
}

func FuzzAnyRollLacksOnlyIDsThatItWasAskedAbout(f *testing.F) {
	ids := []string{"a", "b", "c"}
	f.Add(rollOf(ids[:1]).String())
	f.Add("____")
	f.Fuzz(func(t *testing.T, text string) {
		for _, id := range parseRoll(text).lacks(ids) {
			if !slices.Contains(ids, id) {
				t.Errorf("it lacks %q", id)
			}
		}
	})
}
