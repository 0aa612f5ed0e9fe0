package store_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// Two leaders of one cluster take turns, their calls fail with or without effect, and deletions are undone as by a loss of power.
func TestNoFaultCostsAnOwnerItsBaton(t *testing.T) {
	for seed := range uint64(50) {
		synctest.Test(t, func(t *testing.T) {
			random, home, shared := rand.New(rand.NewPCG(seed, 0)), storetest.New(), storetest.New()
			faults := func(storetest.Call) (fault storetest.Fault) {
				if random.IntN(5) == 0 {
					fault = storetest.Fault{Err: storetest.ErrInjected, Lands: random.IntN(2) == 0}
				}
				return fault
			}
			var leaders [2]store.Baton
			for i := range leaders {
				leaders[i] = store.Baton{Home: home.View(faults), Shared: shared.View(faults), Use: store.AsReplica}
			}
			owner, stranger := store.Baton{Home: home, Shared: shared, Use: store.AsReplica}, store.Baton{Home: storetest.New(), Shared: shared, Use: store.AsReplica}
			if err := owner.Renew(t.Context()); err != nil {
				t.Fatal(err)
			}
			first := shared.Objects()[0].Name
			for range 100 {
				_ = leaders[random.IntN(2)].Renew(t.Context()) // It may meet a fault.
				if time.Sleep(time.Duration(random.IntN(3)) * time.Second); random.IntN(10) == 0 {
					put(t, shared, first, nil)
				}
				if _, err := owner.Check(t.Context()); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				} else if err := stranger.Renew(t.Context()); !errors.Is(err, store.ErrNotOwner) {
					t.Fatalf("seed %d: another copy's renewal gives %v", seed, err)
				}
			}
			if err := errors.Join(store.TakeOver(t.Context(), stranger.Home, store.AsReplica), stranger.Renew(t.Context())); err != nil {
				t.Fatal(err)
			}
			hold, err := stranger.Check(t.Context())
			if _, former := owner.Check(t.Context()); err != nil || hold.Permitted || !errors.Is(former, store.ErrNotOwner) || len(shared.Objects()) != 2 {
				t.Errorf("seed %d: after a take-over the heir has %v, %v, the first owner %v, and the store %v", seed, hold, err, former, shared.Objects())
			}
		})
	}
}
