package ship

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// A fakeLedger refuses, like the real one, a call that has two commits for one crawl.
// It finds the commits of the crawl called "old" too old, and hands back those of "edited" unless they come alone.
type fakeLedger struct {
	names, calls atomic.Int64
}

func (l *fakeLedger) Commit(_ context.Context, commits []*wire.Commit) (results []*wire.CommitResult, err error) {
	l.calls.Add(1)
	named := map[string]bool{}
	for _, commit := range commits {
		if named[commit.Crawl] {
			return nil, errors.New("two commits for one crawl")
		}
		named[commit.Crawl] = true
		results = append(results, &wire.CommitResult{Why: commit.Crawl, TooOld: commit.Crawl == "old", Again: commit.Crawl == "edited" && len(commits) > 1})
	}
	return results, nil
}

func (l *fakeLedger) AdvisedInterval() time.Duration     { return 0 }
func (l *fakeLedger) Generation() (int64, time.Duration) { return 10, 15 * time.Second }
func (l *fakeLedger) UniqueName() string                 { return fmt.Sprint(l.names.Add(1)) }

func withShipper(t *testing.T, test func(*testing.T, *Shipper, *fakeLedger, *storetest.Store)) {
	synctest.Test(t, func(t *testing.T) {
		ledger, objects := &fakeLedger{}, storetest.New()
		test(t, New(t.Context(), ledger, objects, time.Second), ledger, objects)
	})
}

// ship commits size bytes of a crawl, and checks that it gets its own result.
func ship(ctx context.Context, s *Shipper, crawl string, size int64) error {
	result, err := s.Ship(ctx, crawl, size, func(w *pack.Writer) *wire.Commit {
		w.Section(make([]byte, size))
		return &wire.Commit{Crawl: crawl}
	})
	if err == nil && result.Why != crawl {
		return fmt.Errorf("%s got the result of %s", crawl, result.Why)
	}
	return err
}

func TestSmallCommitsShareAPackAndDoNotWaitForALargeOne(t *testing.T) {
	withShipper(t, func(t *testing.T, s *Shipper, ledger *fakeLedger, objects *storetest.Store) {
		objects.SetHook(func(call storetest.Call) storetest.Fault { return storetest.Fault{Delay: TransferTime(call.Size)} })
		start := time.Now()
		var crawls sync.WaitGroup
		for crawl, size := range map[string]int64{"a": 10, "b": 10, "c": 10, "large": 2 * pack.LargeBytes} {
			crawls.Go(func() {
				if err := ship(t.Context(), s, crawl, size); err != nil || crawl != "large" && time.Since(start) > linger {
					t.Errorf("%s, after %v: %v", crawl, time.Since(start), err)
				}
			})
		}
		crawls.Wait()
		if puts, calls := objects.Stats().Puts, ledger.calls.Load(); puts != 2 || calls != 2 {
			t.Errorf("%d uploads and %d calls to the ledger, want 2 of each", puts, calls)
		}
	})
}

func TestACommitWaitsForItsExtentAndNoOtherDoes(t *testing.T) {
	for took, wantCalls := range map[time.Duration]int64{linger / 2: 1, time.Minute: 2} {
		withShipper(t, func(t *testing.T, s *Shipper, ledger *fakeLedger, objects *storetest.Store) {
			objects.SetHook(func(call storetest.Call) (f storetest.Fault) {
				if pack.IsExtent(call.Name) {
					f.Delay = took
				}
				return f
			})
			start, extent := time.Now(), pack.NewWriter(s.Names.Extent("fast", 0))
			extent.Section([]byte("records"))
			var crawls sync.WaitGroup
			crawls.Go(func() {
				if err := ship(t.Context(), s, "slow", 10); err != nil || time.Since(start) > linger {
					t.Errorf("the other crawl, after %v: %v", time.Since(start), err)
				}
			})
			result, err := s.ShipWith(t.Context(), extent, "fast", 0, func(*pack.Writer) *wire.Commit { return &wire.Commit{Crawl: "fast"} })
			if crawls.Wait(); err != nil || result.Why != "fast" || time.Since(start) < took || ledger.calls.Load() != wantCalls {
				t.Errorf("after %v and %d calls: %v, %v", time.Since(start), ledger.calls.Load(), result, err)
			}
		})
	}
}

func TestOnlyAStoreThatIsSlowUnderEveryNameGetsFewerPacks(t *testing.T) {
	const slow = 700 * time.Millisecond
	for name, test := range map[string]struct {
		quick    string // the end of the names that are not slow
		interval time.Duration
	}{"a bad disk": {"!2", time.Second}, "a busy store": {"no name", 3 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			objects := storetest.New()
			bucket, err := storetest.OpenS3(t.Context(), 1, func(int) http.Handler { return storetest.Gateway(objects) })
			if err != nil {
				t.Fatal(err)
			}
			objects.SetHook(func(call storetest.Call) (f storetest.Fault) {
				if !strings.HasSuffix(call.Name, test.quick) {
					f.Delay = slow
				}
				return f
			})
			s := New(t.Context(), &fakeLedger{}, bucket, time.Second)
			for range 2 {
				if err := ship(t.Context(), s, "c", 10); err != nil {
					t.Fatal(err)
				}
			}
			first := s.NextCommit()
			if time.Sleep(time.Until(first)); s.NextCommit().Sub(first) != test.interval {
				t.Errorf("with %s, commits are %v apart, want %v", name, s.NextCommit().Sub(first), test.interval)
			}
		})
	}
}

func TestNothingIsCommittedUntilTheStoreHasAcknowledgedIt(t *testing.T) {
	withShipper(t, func(t *testing.T, s *Shipper, ledger *fakeLedger, objects *storetest.Store) {
		objects.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected, Lands: true} })
		time.AfterFunc(time.Minute, func() {
			if ledger.calls.Load() > 0 {
				t.Error("it committed while every upload failed")
			}
			objects.SetHook(nil)
		})
		start := time.Now()
		if err := ship(t.Context(), s, "c", 10); err != nil || time.Since(start) < time.Minute {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
	})
}

func TestAbandonedCommitDoesNotSpoilItsNeighboursCall(t *testing.T) {
	withShipper(t, func(t *testing.T, s *Shipper, _ *fakeLedger, _ *storetest.Store) {
		var neighbour sync.WaitGroup
		defer neighbour.Wait()
		neighbour.Go(func() {
			if err := ship(t.Context(), s, "neighbour", 0); err != nil {
				t.Error("the neighbour's commit:", err)
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), linger/2)
		defer cancel()
		if ship(ctx, s, "crawl", 0) == nil || ship(t.Context(), s, "crawl", 0) != nil {
			t.Error("the first commit should be abandoned, and the second answered")
		}
	})
}

func TestNamesAllowForDelayAndForACommitThatWasTooOld(t *testing.T) {
	withShipper(t, func(t *testing.T, s *Shipper, ledger *fakeLedger, _ *storetest.Store) {
		check := func(name string, generation int64) {
			t.Helper()
			if want := pack.Name(generation, fmt.Sprint(ledger.names.Load())); name != want {
				t.Errorf("the name is %s, want %s", name, want)
			}
		}
		check(s.Names.Name(), 10)
		check(s.Names.NameFor(time.Minute), 14)
		if err := ship(t.Context(), s, "old", 0); err != nil {
			t.Fatal(err)
		}
		check(s.Names.Name(), 10+headStart)
	})
}

func TestACommitThatIsHandedBackIsSentAgainAlone(t *testing.T) {
	withShipper(t, func(t *testing.T, s *Shipper, ledger *fakeLedger, _ *storetest.Store) {
		var crawls sync.WaitGroup
		for _, crawl := range []string{"edited", "other"} {
			crawls.Go(func() {
				if result, err := s.Commit(t.Context(), &wire.Commit{Crawl: crawl}); err != nil || result.Again {
					t.Errorf("%s: %v, %v", crawl, result, err)
				}
			})
		}
		crawls.Wait()
		if calls := ledger.calls.Load(); calls != 2 {
			t.Errorf("%d calls to the ledger, want 2", calls)
		}
	})
}

// A runningLedger begins a generation every 15 s.
type runningLedger struct {
	fakeLedger
	began time.Time
}

func (l *runningLedger) Generation() (int64, time.Duration) {
	return int64(time.Since(l.began) / (15 * time.Second)), 15 * time.Second
}

func TestALargePageHasANameThatCanBeCommittedHoweverSlowItsUpload(t *testing.T) {
	for perMiB, wantPuts := range map[time.Duration]int{time.Second / 10: 3, time.Minute: 4} {
		synctest.Test(t, func(t *testing.T) {
			ledger, objects := &runningLedger{began: time.Now()}, storetest.New()
			objects.SetHook(func(c storetest.Call) storetest.Fault {
				return storetest.Fault{Delay: time.Duration(c.Size>>20) * perMiB}
			})
			s, page, checksums := New(t.Context(), ledger, objects, time.Second), make([]byte, 4<<20), new(pack.Splitter)
			_, _ = checksums.Write(page)
			for range 3 {
				spans, err := s.StorePage(t.Context(), "c", bytes.NewReader(page), checksums)
				if current, _ := ledger.Generation(); err != nil || pack.Generation(spans[0].Ref.Object) < current {
					t.Fatalf("in generation %d it has stored %v: %v", current, spans, err)
				}
			}
			if puts := objects.Stats().Puts; puts != wantPuts {
				t.Errorf("%d uploads at %v for each MiB", puts, perMiB)
			}
		})
	}
}
