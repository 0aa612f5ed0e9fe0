package share

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestADividedCrawlHasTheShareOfAWholeOne(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		owned := func(d *wire.Demand) *wire.Demand {
			if seed%2 == 0 {
				return ownedBy("library", d)
			}
			return d
		}
		weight, demand := 1+r.IntN(10), 0.0
		others := []*wire.Demand{wants("wide", 1+r.IntN(10), 500), wants("polite", 3, 4), owned(wants("sibling", 2, float64(r.IntN(60))))}
		var parts []*wire.Demand
		for n := range 1 + r.IntN(12) {
			slots := float64(r.IntN(3) * r.IntN(30))
			parts, demand = append(parts, owned(wants(string(wire.PartID("giant", n+1)), weight, slots))), demand+slots
		}
		whole, divided := plannerOf(50, "a", "b"), plannerOf(50, "a", "b")
		round(whole, 0, holds("a", others...), holds("b", owned(wants("giant", weight, demand))))
		round(divided, 0, holds("a", others...), holds("b", parts...))
		got, want := maps.Collect(divided.Standings()), maps.Collect(whole.Standings())
		for id, w := range want {
			if g := got[id]; len(got) != len(want) || g.Demand != w.Demand || g.Share-w.Share > 0.01 || w.Share-g.Share > 0.01 {
				t.Fatalf("seed %d: %s has %+v, and %+v if nothing is divided", seed, id, g, w)
			}
		}
	}
}
