package upkeep_test

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A busyStore lists one page at a time, however many are asked for, and takes a while over each.
type busyStore struct {
	store.Store
	page   time.Duration
	turn   chan struct{}
	listed *atomic.Int64
}

func (s busyStore) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		n := 0
		for object, err := range s.Store.List(ctx, prefix, after) {
			if n++; n%1000 == 1 {
				s.turn <- struct{}{}
				wait.Sleep(ctx, s.page)
				<-s.turn
			}
			if s.listed.Add(1); !yield(object, cmp.Or(err, ctx.Err())) {
				return
			}
		}
	}
}

// commitEachSecond plays a worker whose crawls share a pack. They repack each minute, and their repacks are sealed each fifth.
func (w *world) commitEachSecond(lease string, crawls []string, generation *atomic.Int64, until time.Time) {
	var packs, repacks []string
	phase := int64(w.intN(300))
	for sequence := int64(1); time.Now().Before(until); sequence++ {
		next := time.After(time.Second)
		name := pack.Name(generation.Load(), fmt.Sprint(lease, "-", sequence))
		added := &wire.Added{}
		if (sequence+phase)%300 == 0 {
			repacks = nil
		}
		if (sequence+phase)%60 == 0 {
			packs, repacks, added.Objects = nil, append(repacks, name+"-repack"), []string{name + "-repack"}
			check(store.Write(w.ctx, w.store, name+"-repack", nil))
		}
		packs = append(packs, name)
		writer := pack.NewWriter(name)
		log := writer.Section(must(proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{{Sequence: sequence, Objects: slices.Concat(repacks, packs)}}})))
		check(writer.Upload(w.ctx, w.store))
		position := &wire.Position{Sequence: sequence, Log: []*wire.Ref{log}, NewestGeneration: pack.Generation(name)}
		position.OldestGeneration = pack.Generation(slices.Concat(repacks, packs[:1])[0])
		position.Added = added
		request := &wire.CommitRequest{Lease: lease}
		for _, id := range crawls {
			request.Commits = append(request.Commits, &wire.Commit{Crawl: id, Token: 1, Position: position, Generation: pack.Generation(name)})
		}
		if result := must(w.ledger.Commit(w.ctx, request)).Results[0]; result.Rejected {
			panic(result.Why)
		}
		<-next
	}
}

// The store lists two fifths as many objects as are written. FAIRSHARE_WORKERS=1000 is the design target.
func TestGarbageStaysFlatOnAStoreThatListsMoreSlowlyThanItFills(t *testing.T) {
	long.AndWithRace(t)
	workers, err := strconv.Atoi(os.Getenv("FAIRSHARE_WORKERS"))
	if err != nil {
		workers = 20
	}
	const minutes = 12
	simulate(t, 1, upkeep.Policy{}, func(w *world) {
		var listed, generation atomic.Int64
		w.shaky.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: 20 * time.Millisecond} })
		w.wrap = func(s store.Store) store.Store {
			return busyStore{s, min(10*time.Second, 2500*time.Second/time.Duration(workers)), make(chan struct{}, 1), &listed}
		}
		w.elect()
		var running sync.WaitGroup
		for i := range workers - 1 {
			running.Go(func() {
				must(w.ledger.Renew(w.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: fmt.Sprint(i), Name: fmt.Sprint(i), Slots: 64}, First: true}))
			})
		}
		running.Wait()
		for range workers {
			running.Go(func() {
				for range 10 {
					w.submit("library", "")
				}
			})
		}
		running.Wait()
		held := map[string][]string{}
		all, _, err := w.ledger.Crawls(w.ctx, ledger.Latest, ledger.Query{Limit: 10 * workers})
		for _, c := range all {
			held[c.Head.Holder] = append(held[c.Head.Holder], c.ID)
		}
		check(err)
		generation.Store(w.generation())
		defer running.Wait()
		until := time.Now().Add(minutes * time.Minute)
		for lease, crawls := range held {
			running.Go(func() { w.commitEachSecond(lease, crawls, &generation, until) })
		}
		for minute, last := 1, w.store.Stats(); minute <= minutes; minute++ {
			for range 60 {
				next := time.After(time.Second)
				generation.Store(w.generation())
				<-next
			}
			synctest.Wait() // so that no mirror is behind
			w.kv.Compact()
			packs, _ := w.objects(pack.Prefix)
			now, seen := w.store.Stats(), listed.Swap(0)
			w.Logf("minute %2d: %7d objects; %6d written, %6d deleted, %6d listed, %6d reads of logs", minute, len(packs), now.Puts-last.Puts, now.Deletes-last.Deletes, seen, now.Gets-last.Gets)
			if last = now; len(packs) > workers*4*60 {
				w.Errorf("the store has over four minutes of objects")
			}
		}
	})
}
