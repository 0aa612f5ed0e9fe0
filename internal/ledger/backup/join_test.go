package backup

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// The store panics if a name is written with two contents.
func TestAJoinedObjectHasTheSameContentWhicheverObjectsItWasMadeFrom(t *testing.T) {
	for seed := range uint64(50) {
		random, s := rand.New(rand.NewPCG(seed, 0)), objects{store: storetest.New()}
		stored := func(from, to int64) object { // Each revision writes a key of its own.
			o, b := object{epoch: epoch{1, 1}, kind: kindChanges, from: from, to: to}, body{mark: uint64(to)}
			for revision := from + 1; revision <= to; revision++ {
				b.entries = append(b.entries, kv.Entry{Key: fmt.Sprint("key/", revision), Value: []byte("value"), Version: 1})
			}
			if err := s.put(t.Context(), o, b); err != nil {
				t.Fatal(err)
			}
			return o
		}
		var changes []object
		for to := int64(5); to <= 8; to++ {
			changes = append(changes, stored(random.Int64N(to), to))
		}
		joined, err := s.join(t.Context(), changes)
		if err != nil || joined.from > changes[0].from || joined.to != 8 {
			t.Fatalf("seed %d: %+v became %+v: %v", seed, changes, joined, err)
		}
		stored(joined.from, joined.to)
	}
}
