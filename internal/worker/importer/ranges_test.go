package importer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestImportsThatAreCancelledAndDeletedLeaveEachCaptureToOne(t *testing.T) {
	const captures = 12
	type run struct {
		file  *wire.ImportFile
		done  bool
		saved []int64
	}
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 1))
		var runs []run
		for round := 8; round >= 0; round-- {
			if i := random.IntN(3 * (len(runs) + 1)); i < len(runs) {
				runs = slices.Delete(runs, i, i+1)
			}
			var held ranges
			for _, r := range runs {
				held = held.with(indexedOf(r.file, r.done))
			}
			r, last := run{file: &wire.ImportFile{Passed: held}, done: true}, int64(captures)
			if round > 0 && random.IntN(4) > 0 {
				r.done, last = false, random.Int64N(captures)
			}
			for n := int64(1); n <= last; n++ {
				if end := (&wire.ImportCursor{Part: n / 6, Offset: n % 6 / 2, Records: n % 2}); !held.has(end) {
					r.saved, r.file.Cursor = append(r.saved, n), end
				}
			}
			runs = append(runs, r)
		}
		var all []int64
		var held ranges
		for _, r := range runs {
			all, held = append(all, r.saved...), held.with(indexedOf(r.file, r.done))
		}
		if slices.Sort(all); len(all) != captures || len(slices.Compact(slices.Clone(all))) != captures || !held.isWhole() {
			t.Fatalf("seed %d: the imports have %v, in %v", seed, all, held)
		}
	}
}
