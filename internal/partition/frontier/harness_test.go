package frontier

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/share/memory"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

type failer interface {
	Helper()
	Fatalf(format string, args ...any)
}

// A holder does for a frontier what a partition, the ledger and the collector do.
type holder struct {
	*Frontier
	t     failer
	cfg   Config
	names atomic.Int64
	woken chan struct{}
	ready map[string]int    // as reported
	notes map[string]string // likewise

	log        [][]byte // committed
	named      map[string]bool
	discovered int64
	collector  store.Store // without faults
}

func newHolder(t failer, pool *testPool, s store.Store) *holder {
	h := &holder{t: t, woken: make(chan struct{}, 1), ready: map[string]int{}, notes: map[string]string{}, named: map[string]bool{}, collector: s}
	h.cfg = Config{
		Pool: pool.Pool, Memory: pool.account(""), Store: s,
		NewName: func() string { return objectName(h.names.Add(1)) },
		Wake: func() {
			select {
			case h.woken <- struct{}{}:
			default:
			}
		},
	}
	h.Frontier = New(h.cfg)
	return h
}

func objectName(n int64) string { return fmt.Sprintf("data/%08d", n) }

// A testPool is a pool with the accounts of its worker.
type testPool struct {
	*Pool
	tree *memory.Tree
}

// newPool returns a pool in which one frontier may have half of memoryBytes.
func newPool(t failer, dir string, memoryBytes int64) *testPool {
	t.Helper()
	tree := memory.NewTree(max(memoryBytes, 4<<10) / 2 * 3)
	pool, err := NewPool(dir, tree.Ceiling(), func() {})
	if err != nil {
		t.Fatalf("%v", err)
	}
	return &testPool{pool, tree}
}

func (p *testPool) account(tenant string) *memory.Account { return p.tree.Open(tenant, func() {}) }

func (p *testPool) Load() float64 { return p.tree.Load() }

// open returns a frontier that is never committed.
func (p *testPool) open(tenant string) *Frontier {
	return New(Config{Pool: p.Pool, Memory: p.account(tenant), Store: storetest.New(), NewName: rand.Text, Wake: func() {}})
}

// commit makes a commit durable, asking for a checkpoint when changes outweigh the last.
func (h *holder) commit() {
	h.t.Helper()
	commit := h.BeginCommit(len(h.log) > 0 && h.logBytes() > 2*len(h.log[0]))
	data, err := commit.Finish(context.Background())
	if err != nil {
		h.t.Fatalf("Finish: %v", err)
	}
	h.record(commit, data)
}

// record commits a finished commit, and at once deletes what it no longer names.
func (h *holder) record(commit *PendingCommit, data []byte) {
	h.t.Helper()
	for _, name := range commit.Objects {
		if fresh := slices.Contains(commit.Fresh, name); fresh == h.named[name] {
			h.t.Fatalf("%s: fresh is %v, and so is named by the last commit", name, fresh)
		}
	}
	if commit.Discovered < h.discovered {
		h.t.Fatalf("Discovered fell from %d to %d", h.discovered, commit.Discovered)
	}
	before := maps.Clone(h.named)
	if commit.Checkpoint {
		h.log, h.named = nil, map[string]bool{}
	}
	h.log, h.discovered = append(h.log, data), commit.Discovered
	for _, name := range commit.Objects {
		h.named[name] = true
	}
	shelved, err := pack.ObjectsOn(context.Background(), h.collector, commit.Shelves)
	if err != nil {
		h.t.Fatalf("%v", err)
	}
	for _, name := range shelved {
		if h.named[name] = true; !before[name] {
			h.t.Fatalf("%s is on a shelf, and the last commit did not name it", name)
		}
	}
	for name := range before {
		if !h.named[name] {
			if err := h.collector.Delete(context.Background(), name); err != nil {
				h.t.Fatalf("%v", err)
			}
		}
	}
}

func (h *holder) logBytes() (sum int) {
	for _, data := range h.log {
		sum += len(data)
	}
	return sum
}

// reopen loses all that was not committed, and the cache.
func (h *holder) reopen() {
	h.t.Helper()
	h.Close()
	clear(h.ready)
	var err error
	if len(h.log) == 0 {
		h.Frontier = New(h.cfg)
	} else if h.Frontier, err = Open(context.Background(), h.cfg, h.log[0], h.log[1:]); err != nil {
		h.t.Fatalf("Open: %v", err)
	}
}

func (h *holder) note(host string, ready int) {
	if h.ready[host] = ready; ready == 0 {
		delete(h.ready, host)
	}
}

// hosts returns those that have been reported to have URLs.
func (h *holder) hosts() []string {
	h.Changed(func(host string, ready int, note string) {
		if h.note(host, ready); note != "" {
			h.notes[host] = note
		}
	})
	return slices.Sorted(maps.Keys(h.ready))
}

func (h *holder) take(host string, n int) []Item {
	items, ready := h.Take(host, n)
	h.note(host, ready)
	return items
}

// drain takes and does every URL, relying on Wake and Changed alone. It must
// run in a bubble.
func (h *holder) drain(visit func(Item)) {
	h.t.Helper()
	for tookAt := time.Now(); ; {
		hosts := h.hosts()
		for _, host := range hosts {
			for _, item := range h.take(host, 32) {
				visit(item)
				h.Done(item)
			}
		}
		if stats := h.Stats(); stats.Exhausted || stats.Err != nil {
			return
		} else if len(hosts) > 0 {
			tookAt = time.Now()
			continue
		}
		if h.Stats().Postponed != [Classes]int64{} && time.Since(tookAt) < 10*time.Minute {
			h.Recall(Recall{Now: time.Now()})
			time.Sleep(time.Second)
			continue
		}
		select {
		case <-h.woken:
		case <-time.After(time.Minute):
			h.t.Fatalf("the frontier stands still: %+v", h.Stats())
		}
	}
}

// rest lets background work come to an end. It must run in a bubble.
func rest() {
	time.Sleep(10 * time.Second)
	synctest.Wait()
}

func linksOf(urls ...string) crawl.Links {
	var b crawl.LinksBuilder
	for _, url := range urls {
		b.Add([]byte(url), crawl.HopLink)
	}
	return b.Links()
}

func pageURL(host, page int) string {
	return fmt.Sprintf("https://site%d.example/articles/%x/page-%d.html", host, uint32(page)*2654435761, page)
}

// grow adds the pages from one number up to another, spread over some hosts,
// and commits whenever the frontier asks for a pause. It must run in a bubble.
func (h *holder) grow(from, to, hosts int) {
	h.t.Helper()
	for first := from; first < to; first += 100 {
		var urls []string
		for page := first; page < min(first+100, to); page++ {
			urls = append(urls, pageURL(page%hosts, page))
		}
		h.Add(crawl.Entry{URL: urls[0]}, linksOf(urls...))
		for h.Stats().Throttled != "" {
			h.commit()
			time.Sleep(100 * time.Millisecond)
		}
	}
	rest()
	h.commit()
}
