package store_test

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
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
			first := shared.Objects()[random.IntN(2)].Name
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
			if _, former := owner.Check(t.Context()); !errors.Is(former, store.ErrNotOwner) {
				t.Errorf("seed %d: after a take-over the first owner has %v", seed, former)
			} else if err := stranger.Renew(t.Context()); err != nil {
				t.Fatal(err)
			}
			left := slices.DeleteFunc(shared.Objects(), func(o store.Object) bool { return strings.HasPrefix(o.Name, "serves/baton/") })
			hold, err := stranger.Check(t.Context())
			if _, former := owner.Check(t.Context()); err != nil || hold.Permitted || !errors.Is(former, store.ErrNotOwner) || len(left) != 2 || len(shared.Objects()) != 3 {
				t.Errorf("seed %d: after a take-over the heir has %v, %v, the first owner %v, and the store %v", seed, hold, err, former, shared.Objects())
			}
		})
	}
}

// versioned is a bucket that keeps its deleted keys, and fails a listing that must step over too many of them.
type versioned struct {
	*storetest.Store
	deleted map[string][]string // by folder
}

const mostSteps = 4000

func folderOf(name string) string { return name[:strings.LastIndex(name, "/")+1] }

func (v versioned) Delete(ctx context.Context, name string) error {
	v.deleted[folderOf(name)] = append(v.deleted[folderOf(name)], name)
	return v.Store.Delete(ctx, name)
}

func (v versioned) List(ctx context.Context, folder, after string) iter.Seq2[store.Object, error] {
	if keys := v.deleted[folder]; len(keys) > mostSteps && keys[len(keys)-mostSteps] > after {
		return func(yield func(store.Object, error) bool) { yield(store.Object{}, storetest.ErrInjected) }
	}
	return v.Store.List(ctx, folder, after)
}

func TestABatonOutlastsYearsInABucketWithVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := versioned{storetest.New(), map[string][]string{}}
		owner := store.Baton{Home: storetest.New(), Shared: shared, Use: store.AsReplica}
		for i := range 3*mostSteps + 3*365*3 { // first at the usual pace, and then for three years with one renewal in each era
			if err := owner.Renew(t.Context()); err != nil {
				t.Fatalf("renewal %d: %v", i, err)
			} else if time.Sleep(store.BatonInterval); i >= 3*mostSteps {
				time.Sleep(8 * time.Hour)
			}
		}
		if home := owner.Home.(*storetest.Store).Objects(); len(shared.Objects()) > 4 || len(home) > 3 {
			t.Errorf("they have left %v and %v", shared.Objects(), home)
		}
	})
}

func TestABatonOfFormat14IsFoundAmongDeletedKeys(t *testing.T) {
	for _, heirComes := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			shared, home, oldCopy := versioned{storetest.New(), map[string][]string{}}, storetest.New(), storetest.New()
			var last string
			for i := range 2 * mostSteps {
				time.Sleep(store.BatonInterval)
				if last = fmt.Sprintf("%016x-A", time.Now().Unix()); i < 2*mostSteps-2 {
					shared.deleted["serves/baton/"] = append(shared.deleted["serves/baton/"], "serves/baton/"+last)
				} else {
					put(t, shared, "serves/baton/"+last, nil)
					put(t, home, "mark/baton/"+last, nil)
				}
				if i == 0 || i == 2*mostSteps-2 {
					put(t, oldCopy, "mark/baton/"+last, nil)
				}
			}
			winner := store.Baton{Home: home, Shared: shared, Use: store.AsReplica}
			loser := store.Baton{Home: oldCopy, Shared: shared, Use: store.AsReplica}
			if err := loser.Renew(t.Context()); !errors.Is(err, store.ErrNotOwner) {
				t.Errorf("an old copy's renewal gives %v", err)
			}
			if heirComes {
				winner.Home, loser.Home = storetest.New(), home
				if err := store.TakeOver(t.Context(), winner.Home, store.AsReplica); err != nil {
					t.Fatal(err)
				}
			}
			if err := errors.Join(winner.Renew(t.Context()), winner.Renew(t.Context())); err != nil {
				t.Fatal(err)
			} else if _, err := loser.Check(t.Context()); !errors.Is(err, store.ErrNotOwner) {
				t.Errorf("the other copy's check gives %v", err)
			}
			if !slices.ContainsFunc(shared.Objects(), func(o store.Object) bool { return folderOf(o.Name) == "serves/baton/" && o.Name > "serves/baton/"+last }) {
				t.Errorf("a copy that runs format 14 would go on: %v", shared.Objects())
			}
		})
	}
}

func TestATakeOverByFormat14ShutsOutAnUpgradedCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := storetest.New()
		upgraded := store.Baton{Home: storetest.New(), Shared: shared, Use: store.AsReplica}
		heir := store.Baton{Home: storetest.New(), Shared: shared, Use: store.AsReplica}
		for range 5 {
			if err := upgraded.Renew(t.Context()); err != nil {
				t.Fatal(err)
			}
			time.Sleep(5 * time.Hour)
		}
		name := fmt.Sprintf("%016x-A", time.Now().Unix()+60)
		put(t, heir.Home, "mark/baton/"+name, nil)
		put(t, shared, "serves/baton/"+name, nil)
		for range 3 {
			if err := upgraded.Renew(t.Context()); !errors.Is(err, store.ErrNotOwner) {
				t.Errorf("the former owner's renewal gives %v", err)
			} else if err := heir.Renew(t.Context()); err != nil {
				t.Errorf("after its own upgrade, the heir's renewal gives %v", err)
			}
		}
	})
}
