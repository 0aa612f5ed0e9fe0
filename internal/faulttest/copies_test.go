package faulttest

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// leftBehind is the store of a worker that a move has left out. Once there is an old copy, it reads and writes that.
type leftBehind struct {
	store.Store
	old *atomic.Pointer[storetest.Store]
}

func (s leftBehind) current() store.Store {
	if old := s.old.Load(); old != nil {
		return old
	}
	return s.Store
}

func (s leftBehind) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	return s.current().Put(ctx, name, data, size)
}

func (s leftBehind) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	return s.current().Get(ctx, name, offset, length)
}

// The nodes stop and the store is moved, but one worker runs on with the old one. In half of the seeds the new one has no room for marks.
func TestNoPageIsSavedToAStoreThatTheCoordinatorsHaveLeft(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, onlyWatch, func(r *run, d *dice) {
		var old atomic.Pointer[storetest.Store]
		var full atomic.Bool
		victim := pick(d, r.workers...)
		r.during("the store is moved", func() {
			r.mu.Lock()
			r.copies = func(node string, own store.Store) store.Store {
				if node == victim {
					return leftBehind{own, &old}
				}
				return withoutMarks{own, &full}
			}
			r.mu.Unlock()
			r.crash(d, r.nodes()...)
			r.sleep(d.between(8*second, 12*second))
			lift := r.impose(cutLedger(everyone))
			moved := slices.DeleteFunc(r.nodes(), func(node string) bool { return node == victim }) // A node gets another store only by a restart.
			for _, node := range moved {
				r.process(node).kill()
			}
			copied := storetest.New()
			for _, o := range r.objects.Objects() {
				if data, err := store.Read(r.ctx, r.objects.Store, o.Name); err == nil {
					check(store.Write(r.ctx, copied, o.Name, data))
				}
			}
			old.Store(copied)
			full.Store(r.seed%2 == 1)
			r.sleep(d.between(0, 2*second))
			r.kv.Bootstrap(r.kv.Disk())
			lift()
			for _, node := range moved {
				r.start(node)
			}
			r.sleep(10 * second)
			full.Store(false)
			r.sleep(10 * second)
		})
		r.awaitCrawls()
	})
}

type withoutMarks struct {
	store.Store
	full *atomic.Bool
}

func (s withoutMarks) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if s.full.Load() && strings.HasPrefix(name, store.MarkPrefix) {
		return store.ErrFull
	}
	return s.Store.Put(ctx, name, data, size)
}

// An operator may have to give up every change after the last snapshot.
func TestTheLedgersLastSnapshotAlwaysFindsItsPages(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, nil, func(r *run, _ *dice) {
		last := func() (name string) {
			for _, o := range r.objects.Objects() {
				if strings.HasSuffix(o.Name, ".snapshot") {
					name = max(name, o.Name)
				}
			}
			return name
		}
		checked := 0
		for end := r.now() + finishWithin; r.now() < end && (!r.hasFinished() || r.hasPacks()); r.sleep(second) {
			name := last()
			logs, err := r.readLogsOf(name)
			if checked += logs; err != nil && last() == name {
				r.breach("a ledger that is taken back to %s lacks an object: %v", name, err)
				break
			}
		}
		if checked == 0 {
			r.breach("no snapshot had a crawl with pages")
		}
		r.awaitCrawls()
	})
}

func (r *run) hasPacks() bool {
	return slices.ContainsFunc(r.objects.Objects(), func(o store.Object) bool { return strings.HasPrefix(o.Name, pack.Prefix) })
}

// readLogsOf reads the roots of a snapshot's catalog, and all that its heads need, and counts those that need anything.
func (r *run) readLogsOf(snapshot string) (logs int, _ error) {
	stored, _ := store.Read(r.ctx, r.objects.Store, snapshot) // There may be none.
	data, _ := pack.CutChecksum(stored)
	var ledger wire.LedgerChanges
	check(proto.Unmarshal(data, &ledger))
	for _, change := range ledger.Changes {
		var catalog wire.Catalog
		if change.Key == "catalog/" && proto.Unmarshal(change.Value, &catalog) == nil {
			for _, tree := range catalog.Index {
				if _, err := store.Read(r.ctx, r.objects.Store, tree.Root.GetChild()); tree.Root != nil && err != nil {
					return logs, err
				}
			}
		}
		var head wire.Head
		if !strings.HasPrefix(change.Key, "head/") || proto.Unmarshal(change.Value, &head) != nil || len(head.Position.GetLog()) == 0 {
			continue
		}
		log, err := pack.ReadLog(r.ctx, r.objects.Store, head.Position)
		if err != nil {
			return logs, err
		}
		for _, name := range log.Objects(&head) {
			if _, err := store.Read(r.ctx, r.objects.Store, name); err != nil {
				return logs, err
			}
		}
		logs++
	}
	return logs, nil
}
