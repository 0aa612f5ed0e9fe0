package store_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

const (
	anExtent, aPack = "warc/c/extent-00000001-a.warc.gz", "data/00000001/a"
	closed, claim   = "ledger/1-1/closed", "ledger/1-1/claim"
	starvedFor      = 20 * time.Second
)

// objectsIn returns the objects that lie in a bucket under any of their names.
func objectsIn(bucket *storetest.Store) (objects []string) {
	for _, key := range bucket.Objects() {
		objects = append(objects, store.ObjectAt(key.Name))
	}
	return slices.Compact(objects)
}

func always() bool { return true }

func keysOf(bucket *storetest.Store, prefix string) (keys []string) {
	for _, key := range bucket.Objects() {
		if strings.HasPrefix(key.Name, prefix) {
			keys = append(keys, key.Name)
		}
	}
	return keys
}

// starve has the calls for some keys wait. An upload lands even so, unless it is given up and lands is false.
func starve(bucket *storetest.Store, lands bool, keys ...string) {
	bucket.SetHook(func(call storetest.Call) storetest.Fault {
		if slices.Contains(keys, call.Name) {
			return storetest.Fault{Delay: starvedFor, Lands: lands}
		}
		return storetest.Fault{}
	})
}

func promptly(t *testing.T, what string, f func() error) {
	t.Helper()
	began := time.Now()
	if err := f(); err != nil || time.Since(began) > time.Second {
		t.Errorf("%s took %v, and gave %v", what, time.Since(began), err)
	}
}

func reading(ctx context.Context, s store.Store, name, want string) func() error {
	return func() error {
		got, err := store.Read(ctx, s, name)
		if err == nil && string(got) != want {
			return fmt.Errorf("it has %q", got)
		}
		return err
	}
}

func TestAnObjectWhoseDiskStarvesIsStoredReadListedOnceAndErased(t *testing.T) {
	for _, name := range []string{aPack, anExtent, "ledger/1-1/2-1.changes", "ledger/1-1/2-1.snapshot.twin", claim, "seeds/a/00000000.gz"} {
		for _, lands := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				bucket, ctx := storetest.New(), t.Context()
				writer, reader := boundTo(t, bucket), boundTo(t, bucket)
				starve(bucket, lands, name)
				promptly(t, "storing "+name, func() error { return store.Write(ctx, writer, name, []byte("x")) })
				promptly(t, "reading "+name, reading(ctx, reader, name, "x"))
				time.Sleep(time.Minute)
				bucket.SetHook(nil)
				promptly(t, "reading "+name+" later", reading(ctx, reader, name, "x"))
				folder := name[:strings.Index(name, "/")+1]
				if rest := names(t, reader, folder, name); len(rest) > 0 {
					t.Errorf("after %s come %q", name, rest)
				}
				if listed := names(t, reader, folder, ""); !slices.Equal(listed, []string{name}) {
					t.Errorf("%q are listed as %q", keysOf(bucket, folder), listed)
				}
				if size, err := store.ListedSize(ctx, reader, name); size != 1 {
					t.Errorf("%s is listed with %d bytes: %v", name, size, err)
				}
				if err := reader.Delete(ctx, name); err != nil || len(keysOf(bucket, folder)) > 0 {
					t.Errorf("deleting gave %v, and left %q", err, keysOf(bucket, folder))
				}
			})
		}
	}
}

func TestAnUploadGetsPastManyStarvedNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, ctx := storetest.New(), t.Context()
		s, starved := boundTo(t, bucket), []string{aPack}
		for i := range 100 { // They show that the store is well.
			put(t, s, fmt.Sprint("data/00000001/", i), nil)
		}
		for i := 1; i < 7; i++ {
			starved = append(starved, fmt.Sprint(aPack, "!", i))
		}
		starve(bucket, false, starved...)
		began := time.Now()
		if err := store.Write(ctx, s, aPack, []byte("x")); err != nil || time.Since(began) > 2*time.Second {
			t.Errorf("it took %v, and gave %v", time.Since(began), err)
		}
		bucket.SetHook(nil)
		promptly(t, "reading it", reading(ctx, boundTo(t, bucket), aPack, "x"))

		starve(bucket, false, append(starved, aPack+"!7")...)
		soon, cancel := context.WithTimeout(ctx, starvedFor/2)
		defer cancel()
		knownbug.Shows(t, "4109", store.Write(soon, s, aPack, []byte("x")))
	})
}

func TestAnAliasThatADeletionMissesGoesAfterTheNextListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := storetest.New()
		s := boundTo(t, bucket)
		for _, key := range []string{aPack, aPack + "!2", anExtent + "!3.warc.gz"} {
			put(t, bucket, key, []byte("x"))
		}
		err := errors.Join(s.Delete(t.Context(), aPack), s.Delete(t.Context(), anExtent))
		for _, name := range names(t, s, "data/", "") {
			err = errors.Join(err, s.Delete(t.Context(), name))
		}
		if left := slices.Concat(keysOf(bucket, "data/"), keysOf(bucket, "warc/")); err != nil || len(left) > 0 {
			t.Errorf("%q are left: %v", left, err)
		}
	})
}

func TestListedExtentsGoWithOneDeletionEachAndLeaveNoAlias(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, folder := storetest.New(), path.Dir(anExtent)+"/"
		s := boundTo(t, bucket)
		extent := func(i int) string { return fmt.Sprint(strings.TrimSuffix(anExtent, ".warc.gz"), i, ".warc.gz") }
		for i := range 9 {
			put(t, bucket, extent(i), []byte("x"))
		}
		put(t, bucket, extent(1)+"!1.warc.gz", []byte("x"))
		doomed := slices.DeleteFunc(names(t, s, folder, ""), func(name string) bool { return name == extent(4) })
		for _, i := range []int{0, 4, 8} { // No listing has shown these.
			put(t, bucket, extent(i)+"!3.warc.gz", []byte("x"))
		}
		var deletions atomic.Int32
		bucket.SetHook(func(call storetest.Call) storetest.Fault {
			if call.Op == storetest.Delete {
				deletions.Add(1)
			}
			return storetest.Fault{}
		})
		err := store.DeleteListed(t.Context(), s, folder, doomed, func(ctx context.Context, names []string) (err error) {
			for _, name := range names {
				err = errors.Join(err, s.Delete(ctx, name))
			}
			return err
		})
		if left := keysOf(bucket, folder); err != nil || !slices.Equal(left, []string{extent(4), extent(4) + "!3.warc.gz"}) {
			t.Errorf("%q are left: %v", left, err)
		}
		if n := deletions.Load(); n != 8+1+2*8 { // Two have aliases left, and go under all their names.
			t.Errorf("it took %d deletions", n)
		}
	})
}

func TestAHealthyBucketGetsNoMoreRequestsForObjectsWithAliases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket, ctx := storetest.New(), t.Context()
		s := boundTo(t, bucket)
		put(t, s, "first", nil)
		var requests atomic.Int32
		bucket.SetHook(func(storetest.Call) storetest.Fault { requests.Add(1); return storetest.Fault{} })
		for _, call := range []struct {
			what string
			want int32 // with the proof
			do   func() error
		}{
			{"an upload", 2, func() error { return store.Write(ctx, s, aPack, []byte("x")) }},
			{"a read", 1, reading(ctx, s, aPack, "x")},
			{"a deletion", 1, func() error { return s.Delete(ctx, aPack) }},
			{"a look for the marker of a closed epoch", 2, reading(ctx, s, closed, "")},
			{"a look for a note", 2, reading(ctx, s, "warc/c/damaged", "")},
		} {
			if err := call.do(); err != nil && !errors.Is(err, store.ErrNotFound) || requests.Load() != call.want {
				t.Errorf("%s took %d requests, and gave %v", call.what, requests.Load(), err)
			}
			requests.Store(0)
		}
	})
}

func TestHedgesAddLittleToAStoreThatIsSlowEverywhere(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 400 * time.Millisecond, 3 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			const uploads = 1000
			bucket := storetest.New()
			s := boundTo(t, bucket)
			put(t, s, "first", nil)
			var hedges atomic.Int32
			bucket.SetHook(func(call storetest.Call) storetest.Fault {
				if strings.Contains(call.Name, "!") {
					hedges.Add(1)
				}
				return storetest.Fault{Delay: delay}
			})
			var calls sync.WaitGroup
			for i := range uploads {
				time.Sleep(50 * time.Millisecond)
				calls.Go(func() { _ = store.Write(t.Context(), s, fmt.Sprint("data/", i), nil) })
			}
			if calls.Wait(); hedges.Load() > uploads/10 {
				t.Errorf("at %v a request, %d went to aliases", delay, hedges.Load())
			}
		})
	}
}

func TestNoUploadWaitsForTheDiskOfAFixedName(t *testing.T) {
	for _, fixed := range []string{"cluster/ours", "cluster/none", "reserve/whole", closed, claim} {
		synctest.Test(t, func(t *testing.T) {
			bucket, ctx := storetest.New(), t.Context()
			coordinator, newcomer := boundTo(t, bucket), boundTo(t, bucket)
			store.CopyClaim(ctx, coordinator, always)
			put(t, coordinator, claim, []byte("x"))
			time.Sleep(time.Second) // for the reserve
			starve(bucket, false, fixed)
			for i := range 40 {
				for _, s := range []store.Store{coordinator, newcomer} {
					promptly(t, "without "+fixed+", an upload", func() error { return store.Write(ctx, s, fmt.Sprint("data/", i), nil) })
					promptly(t, "without "+fixed+", a look at the epoch", func() error {
						if _, err := store.Read(ctx, s, closed); !errors.Is(err, store.ErrNotFound) {
							return fmt.Errorf("it is closed, or %v", err)
						}
						return errors.Join(reading(ctx, s, claim, "x")(), store.CheckClaim(ctx, s, "ours"))
					})
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestAMarkIsMadeUnderAnotherNameIfItsDiskStarves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := storetest.New()
		s := boundTo(t, bucket)
		var first atomic.Pointer[string]
		bucket.SetHook(func(call storetest.Call) storetest.Fault {
			if call.Op == storetest.Put && first.CompareAndSwap(nil, &call.Name) {
				return storetest.Fault{Delay: starvedFor}
			}
			return storetest.Fault{}
		})
		promptly(t, "a mark", func() error {
			name, err := (&store.Marks{Store: s}).Fresh(t.Context())
			return errors.Join(err, store.CheckMark(t.Context(), s, name))
		})
	})
}

// A recorder stores an object and then finds its epoch open. A successor closes the epoch and then lists.
// However slow each name is, and whichever fail, the successor must find every object that the recorder has reported.
func TestWhoeverClosesAnEpochFindsAllThatWasStoredWhileItSeemedOpen(t *testing.T) {
	for seed := range uint64(300) {
		synctest.Test(t, func(t *testing.T) {
			bucket, ctx := storetest.New(), t.Context()
			recorderView, closerView := bucket.View(nil), bucket.View(nil)
			recorder, closer := boundTo(t, recorderView), boundTo(t, closerView)
			store.CopyClaim(ctx, recorder, always)
			var mu sync.Mutex
			dice := rand.New(rand.NewPCG(seed, 0))
			closeAt := time.Duration(dice.IntN(3000)) * time.Millisecond
			for _, view := range []*storetest.Store{recorderView, closerView} {
				disks := map[string]storetest.Fault{}
				view.SetHook(func(call storetest.Call) storetest.Fault {
					mu.Lock()
					defer mu.Unlock()
					if _, known := disks[call.Name]; !known && strings.HasPrefix(call.Name, "ledger/1") {
						disks[call.Name] = []storetest.Fault{{}, {}, {Delay: 300 * time.Millisecond}, {Delay: 5 * time.Second, Lands: true}}[dice.IntN(4)]
					}
					fault := disks[call.Name]
					if fault.Delay += time.Duration(dice.IntN(20)) * time.Millisecond; dice.IntN(20) == 0 {
						fault.Err = storetest.ErrInjected
					}
					return fault
				})
			}
			var reported []string
			var recording sync.WaitGroup
			recording.Go(func() {
				for i, end := 0, time.Now().Add(20*time.Second); time.Now().Before(end); i++ {
					name := fmt.Sprintf("ledger/1-1/%04d.changes", i)
					if store.Write(ctx, recorder, name, []byte("x")) != nil {
						continue
					} else if _, err := store.Read(ctx, recorder, closed); errors.Is(err, store.ErrNotFound) {
						reported = append(reported, name)
					}
				}
			})
			time.Sleep(closeAt)
			for store.Write(store.ToBeListed(ctx), closer, closed, nil) != nil {
			}
			closerView.SetHook(nil)
			listed := names(t, closer, "ledger/", "")
			recording.Wait()
			for _, name := range reported {
				if err := reading(ctx, closer, name, "x")(); err != nil || !slices.Contains(listed, name) {
					t.Fatalf("seed %d: %s was reported, and the successor has listed %q: %v", seed, name, listed, err)
				}
			}
			time.Sleep(time.Minute) // for the reserve
		})
	}
}

func TestAnEpochIsNotClosedWhileOneOfItsNamesGoesToAnotherStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, other := storetest.Gateway(storetest.New()), storetest.Gateway(storetest.New())
		var swapped atomic.Bool
		s := claimed(t, through(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "!2") {
				time.Sleep(time.Millisecond)
				swapped.Store(true)
			}
			map[bool]http.Handler{false: ours, true: other}[swapped.Load()].ServeHTTP(w, r)
		})), "ours")
		if store.Write(store.ToBeListed(t.Context()), s, closed, nil) == nil {
			t.Error("it counts as closed")
		}
		time.Sleep(time.Minute)
	})
}

func TestNoSwapOfAGatewayLeavesAProofInAnotherStore(t *testing.T) {
	for swapAt := range int32(40) { // requests
		synctest.Test(t, func(t *testing.T) {
			other, gateway := storetest.New(), new(switched).to(storetest.Gateway(storetest.New()))
			var requests atomic.Int32
			s := claimed(t, through(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if requests.Add(-1) == 0 {
					gateway.to(storetest.Gateway(other))
				}
				gateway.ServeHTTP(w, r)
			})), "ours")
			put(t, s, "first", nil)
			requests.Store(swapAt + 1)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			store.CopyClaim(ctx, s, always)
			gateway.to(storetest.Gateway(other))
			time.Sleep(time.Minute) // for the budgets
			starve(other, false, "cluster/ours")
			if store.Write(t.Context(), s, aPack, nil) == nil {
				t.Errorf("after a swap at request %d, an upload has counted in a store that has %v", swapAt, other.Objects())
			}
		})
	}
}

func TestAnObjectIsNotAbsentWhileOneOfItsNamesCannotBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := storetest.New()
		s := boundTo(t, bucket)
		for _, broken := range []string{aPack, aPack + "!1", aPack + "!3"} {
			bucket.SetHook(func(call storetest.Call) storetest.Fault {
				if call.Name == broken {
					return storetest.Fault{Err: storetest.ErrInjected}
				}
				return storetest.Fault{}
			})
			if _, err := store.Read(t.Context(), s, aPack); err == nil || errors.Is(err, store.ErrNotFound) {
				t.Errorf("without %s, a read gave %v", broken, err)
			}
		}
	})
}

func TestARepairLeavesTheDamageUnderNoName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := storetest.New()
		s := boundTo(t, bucket)
		put(t, bucket, anExtent+"!1.warc.gz", []byte("damaged"))
		bucket.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: 300 * time.Millisecond} })
		err := s.Put(store.Replacing(t.Context()), anExtent, bytes.NewReader([]byte("x")), 1)
		if keys := keysOf(bucket, "warc/"); err != nil || !slices.Equal(keys, []string{anExtent}) {
			t.Errorf("the bucket has %q: %v", keys, err)
		}
	})
}

func TestAColdAliasIsNamedAsTheBucketKnowsIt(t *testing.T) {
	const alias = anExtent + "!2.warc.gz"
	gateway := storetest.Gateway(storetest.New())
	s := through(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.URL.Path, alias) {
			gateway.ServeHTTP(w, r)
			return
		}
		w.Header().Set("X-Amz-Request-Id", "1")
		w.WriteHeader(http.StatusForbidden)
		fmt.Fprint(w, "<Error><Code>InvalidObjectState</Code></Error>")
	}))
	if _, err := store.Read(t.Context(), s, anExtent); store.ColdObject(err) != alias {
		t.Errorf("the read gave %v, about %q", err, store.ColdObject(err))
	}
}

func TestAFolderThatIsACopyOfABucketKnowsItsAliases(t *testing.T) {
	s, err := store.Open(t.Context(), "file://"+t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	put(t, claimed(t, s, "ours"), anExtent+"!3.warc.gz", []byte("x"))
	if err, listed := reading(t.Context(), s, anExtent, "x")(), names(t, s, "warc/", ""); err != nil || !slices.Equal(listed, []string{anExtent}) {
		t.Errorf("it lists %q, and the read gave %v", listed, err)
	}
	if err := s.Delete(t.Context(), anExtent); err != nil || len(names(t, s, "warc/", "")) > 0 {
		t.Errorf("the deletion has left it: %v", err)
	}
}

// Each of the calls hedges in vain at first. Together they must not use up what the next hedge needs.
func TestManyUploadsGoOnWhileOneDiskHasTheClaimAndItsFirstCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := storetest.New()
		s := boundTo(t, bucket)
		store.CopyClaim(t.Context(), s, always)
		for range 200 {
			put(t, s, "first", nil)
		}
		starve(bucket, false, "cluster/ours", "claims/ours/1a", "claims/ours/2b")
		var calls sync.WaitGroup
		var late atomic.Int32
		for i := range 2000 {
			time.Sleep(20 * time.Millisecond)
			calls.Go(func() {
				if began := time.Now(); store.Write(t.Context(), s, fmt.Sprint("data/", i), nil) != nil || time.Since(began) > 2*time.Second {
					late.Add(1)
				}
			})
		}
		if calls.Wait(); late.Load() > 0 {
			t.Errorf("%d uploads were late", late.Load())
		}
	})
}

// A store on spinning disks denies a name from memory, and takes far longer to read an object. So does it read a marker.
func TestHedgesAddLittleToAStoreThatIsSlowOnlyForObjectsThatExist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads = 200
		bucket := storetest.New()
		s := boundTo(t, bucket)
		put(t, s, aPack, []byte("x"))
		var hedges atomic.Int32
		bucket.SetHook(func(call storetest.Call) storetest.Fault {
			if call.Name == aPack {
				return storetest.Fault{Delay: 400 * time.Millisecond}
			} else if store.ObjectAt(call.Name) == aPack {
				hedges.Add(1)
			}
			return storetest.Fault{}
		})
		for range reads {
			promptly(t, "a read", reading(t.Context(), s, aPack, "x"))
			for range 4 {
				_, _ = store.Read(t.Context(), s, closed)
			}
		}
		if hedges.Load() > reads/4 { // It takes some reads to learn what is usual.
			t.Errorf("%d reads made %d requests for aliases", reads, hedges.Load())
		}
	})
}

// Only the claim's version tells a gateway that marks no answers from a web server that says yes to everything.
func TestAWebServerDoesNotPassForACopyOfTheClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := storetest.New()
		gateway := new(switched).to(markingOnly(storetest.Gateway(bucket), func(*http.Request, int) bool { return false }))
		s := claimed(t, through(t, gateway), "ours")
		store.CopyClaim(t.Context(), s, always)
		starve(bucket, false, "cluster/ours")
		for range 3 {
			put(t, s, "old", nil)
		}
		gateway.to(storetest.WebServer(http.StatusOK, ""))
		if store.Write(t.Context(), s, aPack, []byte("x")) == nil {
			t.Error("the web server took an upload")
		}
		time.Sleep(time.Minute) // for the reserve
	})
}

// If the gateway that works were avoided as well, calls would take the two in turn.
func TestAStarvedDiskDoesNotSendCallsBackToAGatewayThatIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploads = 400
		bucket := storetest.New()
		second := new(switched).to(storetest.Gateway(bucket))
		s := claimed(t, through(t, storetest.Gateway(bucket), second), "ours")
		var lost atomic.Int32
		second.to(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { lost.Add(1); <-r.Context().Done() }))
		var starved []string
		for i := 0; i < uploads; i += 12 {
			starved = append(starved, fmt.Sprint("data/", i))
		}
		for range 100 {
			put(t, s, "first", nil)
			time.Sleep(time.Second)
		}
		starve(bucket, false, starved...)
		lost.Store(0)
		for i := range uploads {
			put(t, s, fmt.Sprint("data/", i), nil)
			time.Sleep(100 * time.Millisecond)
		}
		if lost.Load() > 8 {
			t.Errorf("the gateway that is down got %d requests", lost.Load())
		}
		time.Sleep(time.Minute) // for the reserve
	})
}

func TestUploadsThatBecomeALittleSlowerLeaveHedgesForABadDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := storetest.New()
		s := boundTo(t, bucket)
		put(t, s, "first", nil)
		bucket.SetHook(func(call storetest.Call) storetest.Fault {
			if call.Name == aPack {
				return storetest.Fault{Delay: starvedFor}
			} else if strings.HasPrefix(call.Name, "data/") {
				return storetest.Fault{Delay: 280 * time.Millisecond}
			}
			return storetest.Fault{}
		})
		for i := range 5 {
			put(t, s, fmt.Sprint("data/", i), nil)
		}
		promptly(t, "an upload to the bad disk", func() error { return store.Write(t.Context(), s, aPack, nil) })
	})
}
