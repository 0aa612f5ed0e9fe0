package store_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// boundTo returns one node's way to a cluster's bucket, with a gateway for each of some stores.
func boundTo(t *testing.T, behind ...store.Store) store.Store {
	s, err := storetest.OpenS3(t.Context(), len(behind), func(i int) http.Handler { return storetest.Gateway(behind[i]) })
	for _, one := range behind {
		err = errors.Join(err, store.Write(t.Context(), one, store.OwnerPrefix+"ours", nil))
	}
	if err != nil {
		t.Fatal(err)
	}
	store.Bind(s, "ours", slog.New(slog.DiscardHandler))
	return s
}

type withQuota struct {
	*storetest.Store
	quota int64
}

func (q withQuota) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	used := size
	for _, o := range q.Objects() {
		used += o.Size
	}
	if used > q.quota {
		return store.ErrFull
	}
	return q.Store.Put(ctx, name, data, size)
}

func TestAFullBucketHasRoomForTheLedgerAndNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const page = 256 << 10
		bucket := withQuota{storetest.New(), 8 << 20}
		put := func(s store.Store, name string) error { return store.Write(t.Context(), s, name, make([]byte, page)) }
		worker, pages := boundTo(t, bucket), 0
		if err := put(boundTo(t, bucket), store.LedgerPrefix+"first"); err != nil {
			t.Fatal(err)
		}
		for time.Sleep(time.Second); put(worker, fmt.Sprint("data/", pages)) == nil; {
			pages++
		}
		restarted := boundTo(t, bucket)
		putTwins := func() error { // as the backup does, whose first failure ends the other upload
			twins, ctx := errgroup.WithContext(t.Context())
			for _, name := range []string{"second", "second.twin"} {
				twins.Go(func() error { return store.Write(ctx, restarted, store.LedgerPrefix+name, make([]byte, page)) })
			}
			return twins.Wait()
		}
		for began := time.Now(); putTwins() != nil; time.Sleep(time.Second / 2) {
			if time.Since(began) > 10*time.Second {
				t.Fatal("the ledger finds no room")
			}
		}
		for range 3 {
			if time.Sleep(time.Minute); !errors.Is(put(worker, "data/more"), store.ErrFull) || !errors.Is(put(boundTo(t, bucket), "data/more"), store.ErrFull) {
				t.Error("a page takes the ledger's room")
			}
		}
		for i := range pages {
			_ = worker.Delete(t.Context(), fmt.Sprint("data/", i))
		}
		time.Sleep(time.Minute)
		err, reserved := put(worker, "data/more"), int64(0)
		for _, o := range bucket.Objects() {
			if strings.HasPrefix(o.Name, store.ReservePrefix) {
				reserved += o.Size
			}
		}
		if err != nil || reserved == 0 {
			t.Errorf("with room again a page gets %v, and %d bytes are reserved", err, reserved)
		}
	})
}

func TestASpentReserveIsPutBackWholeBeforeAnyPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, bucket, snapshot := t.Context(), withQuota{storetest.New(), 20 << 20}, make([]byte, 2<<20)
		if err := store.Write(ctx, boundTo(t, bucket), store.LedgerPrefix+"first", snapshot); err != nil {
			t.Fatal(err)
		}
		for restart := range 3 {
			time.Sleep(time.Minute)
			worker, pages := boundTo(t, bucket), 0
			for store.Write(ctx, worker, fmt.Sprint("data/", restart, "-", pages), snapshot[:1<<20]) == nil {
				pages++
			}
			if restart > 0 && pages > 0 {
				t.Fatalf("after restart %d, %d pages take the ledger's room", restart, pages)
			}
			restarted := boundTo(t, bucket)
			for began := time.Now(); store.Write(ctx, restarted, fmt.Sprint(store.LedgerPrefix, restart), snapshot) != nil; time.Sleep(time.Second / 2) {
				if time.Since(began) > 10*time.Second {
					t.Fatalf("at restart %d the ledger finds no room", restart)
				}
				_ = store.Write(ctx, restarted, store.MarkPrefix+time.Now().Format("150405.000"), nil) // It need not fit.
			}
			time.Sleep(time.Minute)
			_ = store.Write(ctx, boundTo(t, bucket), fmt.Sprint(store.LedgerPrefix, "small", restart), []byte{1}) // Nor need this.
		}
		time.Sleep(time.Minute)
	})
}

func TestAGatewayThatLeadsToACopyIsSetAsideUntilItHasAMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, ours, copied := t.Context(), storetest.New(), storetest.New()
		s := boundTo(t, ours, copied)
		useful := func(round string) (gateways int) {
			for i := range 10 {
				if err := store.Write(ctx, s, fmt.Sprint("data/", round, i), nil); err != nil {
					t.Fatal(err)
				}
			}
			for _, behind := range []store.Store{ours, copied} {
				for range behind.List(ctx, "data/"+round, "") {
					gateways++
					break
				}
			}
			return gateways
		}
		const mark = store.MarkPrefix + "fresh"
		_ = store.Write(ctx, ours, mark, nil) // It has no faults.
		if first, second := store.CheckMark(ctx, s, mark), store.CheckMark(ctx, s, mark); !errors.Is(first, store.ErrCopy) || second != nil {
			t.Errorf("the checks give %v, and then %v", first, second)
		}
		if useful("a") != 1 {
			t.Error("the copy is still used")
		}
		_ = store.Write(ctx, copied, mark, nil)
		if err := store.CheckMark(ctx, s, mark); err != nil || useful("b") != 2 {
			t.Errorf("a gateway that has the mark is not used: %v", err)
		}
	})
}

func TestTheLedgerFindsRoomInABucketThatIsFarBeyondItsQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, bucket := t.Context(), &withQuota{storetest.New(), 1 << 30}
		s := boundTo(t, bucket)
		if err := errors.Join(store.Write(ctx, s, store.LedgerPrefix+"first", nil), store.Write(ctx, s, "data/pages", make([]byte, 8<<20))); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		synctest.Wait()
		bucket.quota = 1 << 20
		var err error
		for range 10 {
			time.Sleep(time.Second)
			err = store.Write(ctx, s, store.LedgerPrefix+"second", nil)
		}
		knownbug.Shows(t, "307", err)
	})
}

func TestASnapshotGetsTheReserveAlthoughSmallerObjectsStillFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, bucket, snapshot := t.Context(), withQuota{storetest.New(), 19 << 20}, make([]byte, 2<<20)
		coordinator, worker := boundTo(t, bucket), boundTo(t, bucket)
		if err := store.Write(ctx, coordinator, store.LedgerPrefix+"first", snapshot); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		putSmall := func(s store.Store, folder string) error {
			return store.Write(ctx, s, fmt.Sprint(folder, time.Now().Unix()), []byte{1})
		}
		for began := time.Now(); store.Write(ctx, coordinator, store.LedgerPrefix+"second", snapshot) != nil; time.Sleep(7 * time.Second) {
			if err := errors.Join(putSmall(coordinator, store.LedgerPrefix), putSmall(worker, "data/")); err != nil || time.Since(began) > time.Minute {
				t.Fatalf("the snapshot finds no room, and small objects get %v", err)
			}
		}
		_ = putSmall(worker, "data/") // With this one it learns that the reserve is spent.
		time.Sleep(time.Second)
		if err := putSmall(worker, "data/"); !errors.Is(err, store.ErrFull) {
			t.Errorf("a worker that was never refused goes on into the ledger's room: %v", err)
		}
	})
}

// slowToDelete answers some time after the room is free.
type slowToDelete struct{ withQuota }

func (s slowToDelete) Delete(ctx context.Context, name string) error {
	defer time.Sleep(100 * time.Millisecond)
	return s.withQuota.Delete(ctx, name)
}

func TestNoUploadSlipsIntoTheReserveWhileItIsSpent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, bucket, page := t.Context(), slowToDelete{withQuota{storetest.New(), 4 << 20}}, make([]byte, 1000)
		coordinator, worker := boundTo(t, bucket), boundTo(t, bucket)
		if err := store.Write(ctx, coordinator, store.LedgerPrefix+"first", nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		var uploads errgroup.Group
		uploads.Go(func() error {
			for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(37 * time.Millisecond) {
				if err := store.Write(ctx, worker, "data/page", page); !errors.Is(err, store.ErrFull) {
					return fmt.Errorf("after %v a page gets %v", time.Since(began), err)
				}
			}
			return nil
		})
		err := store.ErrFull
		for began := time.Now(); err != nil && time.Since(began) < 15*time.Second; time.Sleep(time.Second / 4) {
			err = store.Write(ctx, coordinator, store.LedgerPrefix+"second", page)
		}
		if err := errors.Join(err, uploads.Wait()); err != nil {
			t.Error(err)
		}
	})
}
