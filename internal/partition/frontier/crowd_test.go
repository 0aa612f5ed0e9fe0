package frontier

import (
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// No budget counts what a sieve keeps, and a worker may have a thousand of them.
func TestSievesKeepNoBufferForTheBlocksThatTheyHaveReadBack(t *testing.T) {
	const sieves = 500
	pool := newPool(t, t.TempDir(), 200<<20)
	defer pool.Close()
	h := newHolder(t, pool, storetest.New())
	defer h.Close()
	var b backlog
	for page := 0; len(b.blocks) == 0; page++ {
		b.append(toFollow, &crawl.Entry{URL: pageURL(0, 0)}, linksOf(pageURL(0, page)), 1, 1<<20)
	}
	data := appendBlock(nil, b.blocks[0].plain)
	stored := &block{links: b.blocks[0].links, object: &object{name: h.cfg.NewName(), size: int64(len(data))}, extent: extentOf(data, 0)}

	all, links, before := make([]sieve, sieves), 0, heapBytes()
	j := h.newJob(t.Context(), true)
	j.beginTurn()
	defer j.endTurn()
	defer j.closeFiles()
	if err := j.upload(stored.object, data); err != nil {
		t.Fatal(err)
	}
	for i := range all {
		all[i].Frontier = h.Frontier
		if err := all[i].visit(j, stored, func(link) { links++ }); err != nil {
			t.Fatal(err)
		}
	}
	runtime.GC() // Spare buffers outlast one collection.
	if each := (heapBytes() - before) / sieves; links != sieves*stored.links || each > blockBytes/4 {
		t.Errorf("each sieve read %d of %d links, and keeps %d bytes", links/sieves, stored.links, each)
	}
	runtime.KeepAlive(all)
}

// If only frontiers of over 256 KiB counted when the pool is divided, a crowd of them would settle just below that.
// The pool and the crowd are a tenth of a default worker's.
func TestACrowdOfFrontiersAtRestKeepsWithinThePool(t *testing.T) {
	const crawls, limit = 100, 18 << 20
	synctest.Test(t, func(t *testing.T) {
		pool := newPool(t, t.TempDir(), limit)
		defer pool.Close()
		var urls []string
		for page := range 3000 {
			urls = append(urls, pageURL(0, page))
		}
		var all []*Frontier
		for range crawls {
			f := pool.open("many")
			defer f.Close()
			f.Add(crawl.Entry{URL: urls[0]}, linksOf(urls...))
			all = append(all, f)
			rest()
		}
		for range 5 {
			for _, f := range all {
				f.Review()
			}
			rest()
		}
		if load := pool.Load(); load > 1 {
			t.Errorf("%d frontiers use %.0f%% of the pool", crawls, 100*load)
		}
	})
}
