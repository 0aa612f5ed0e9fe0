package upkeep_test

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

// Polite crawls seal a file every half hour, and a giant one every two minutes. The leader works only
// until each half hour's files are sealed and merged, since its four million idle rounds would take hours.
// With FAIRSHARE_LONG_CRAWLS=500 it is the real size, and three weeks; otherwise it is three days.
func TestTheLedgerDoesNotGrowWithTheFilesOfLongCrawls(t *testing.T) {
	long.AndWithRace(t)
	crawls, days := 2, 3
	if n, err := strconv.Atoi(os.Getenv("FAIRSHARE_LONG_CRAWLS")); err == nil {
		crawls, days = n, 21
	}
	simulate(t, 1, upkeep.Policy{SealBytes: 1, CollectEvery: time.Second}, func(w *world) {
		w.indexed = true
		var holders []*holder
		for i := range 1 + crawls {
			holders = append(holders, w.submit(fmt.Sprint("library", i%10), ""))
		}
		for day := 1; day <= days; day++ {
			for range 48 {
				next := time.After(30 * time.Minute)
				for _, h := range append(slices.Repeat(holders[:1], 14), holders...) {
					h.commit(0, wire.Ending_KEEP)
				}
				w.catchUp()
				<-next
			}
			// Three levels of volumes and the files themselves, with fifteen of each.
			if keys := w.describeDay(day, holders); keys > 4*15*len(holders) {
				w.Fatalf("on day %d the ledger has %d files and volumes", day, keys)
			}
		}
		for _, h := range holders[:2] {
			check(h.audit(0))
		}
	})
}

// catchUp has a leader work until nothing is left to seal or merge.
func (w *world) catchUp() {
	w.elect()
	behind := func(r ledger.Root) bool { return !pack.AllSealed(r.Head) || archive.NextMerge(r.Files, false) != nil }
	for waiting := true; waiting; {
		time.Sleep(time.Second)
		roots, err := ledger.Read(w.ctx, w.ledger, ledger.Latest, func(s *rules.State) ([]ledger.Root, error) { return s.Storage.Roots(), nil })
		waiting = err != nil || slices.ContainsFunc(roots, behind)
	}
	must(w.leaders.Lead(w.ctx, "nobody"))
}

// describeDay logs what must stay flat, and returns the number of the ledger's keys for files.
func (w *world) describeDay(day int, holders []*holder) (fileKeys int) {
	entries, _, err := w.kv.Client(0).Snapshot(w.ctx)
	check(err)
	var bytes int
	for _, e := range entries {
		if bytes += len(e.Key) + len(e.Value); strings.HasPrefix(e.Key, "file/") {
			fileKeys++
		}
	}
	w.kv.Compact()
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	var fresh *ledger.Ledger
	before := heap()
	ctx, stop := context.WithCancel(w.ctx)
	defer stop()
	load := median(1, func(int) { fresh = w.startLedger(ctx, w.kv.Client(0), catalog.NewCache(0)) })
	mirror := heap() - before
	runtime.KeepAlive(fresh)
	runtime.KeepAlive(entries)

	w.Logf("day %2d: %d keys for files, ledger %d KB, a mirror of it %d KB, loaded in %v; commit %v, resume %v, list %v, files of the last hour %v",
		day, fileKeys, bytes>>10, mirror>>10, load,
		median(len(holders), func(i int) { holders[i].commit(0, wire.Ending_KEEP) }),
		median(len(holders), func(i int) {
			must(pack.ReadLog(w.ctx, w.store, must(w.ledger.Crawl(w.ctx, ledger.Latest, holders[i].id)).Head.Position))
		}),
		median(9, func(int) { w.listAll(ledger.Query{Limit: 1000}) }),
		median(9, func(int) { w.filesSince("", time.Now().Add(-time.Hour)) }))
	return fileKeys
}

// median times some calls by the real clock, which package time does not show in a simulation.
func median(calls int, call func(i int)) time.Duration {
	now := func() time.Duration {
		var t unix.Timespec
		check(unix.ClockGettime(unix.CLOCK_MONOTONIC, &t))
		return time.Duration(t.Nano())
	}
	took := make([]time.Duration, calls)
	for i := range took {
		began := now()
		call(i)
		took[i] = now() - began
	}
	slices.Sort(took)
	return took[calls/2].Round(time.Microsecond)
}

// filesSince returns the crawl of each file that was sealed from a time on, as WASAPI finds them.
func (w *world) filesSince(tenant string, from time.Time) (crawls []string) {
	for _, f := range must(w.catalog.Files(w.ctx, catalog.FileQuery{Tenant: tenant, Sealed: catalog.Period{From: from.Truncate(time.Second)}, Limit: 2000})).Files {
		crawls = append(crawls, f.Crawl)
	}
	slices.Sort(crawls)
	return crawls
}

// The worker deletes a file that the ledger calls useless, and its call may be repeated at any time.
func TestALateRepeatOfASealIsNotToldToDeleteAFileThatHasBeenMerged(t *testing.T) {
	simulate(t, 1, upkeep.Policy{SealBytes: 1, Grace: time.Minute}, func(w *world) {
		h := w.submit("library", "")
		h.commit(0, wire.Ending_KEEP)
		sealer := archive.Sealer{Store: w.store, Compute: func(work func()) { work() }}
		first := must(sealer.Seal(w.ctx, &wire.Job{Crawl: h.id, Head: must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Head, FileBytes: 1}))
		must(w.ledger.Seal(w.ctx, first))
		for range 15 {
			h.commit(0, wire.Ending_KEEP)
		}
		time.Sleep(time.Minute)
		if files := must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Files; len(files) != 1 || must(w.ledger.Seal(w.ctx, first)).Useless {
			w.Errorf("the files are %v", files)
		}
	})
}
