package frontier

import (
	"testing"
	"unsafe"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A renderer names a retry's pages one by one. A copy for each was a gigabyte of garbage a second.
func TestSmallPagesDoNotEachCopyASmallBacklogsOpenBlock(t *testing.T) {
	const pages = 5000
	pool := newPool(t, t.TempDir(), 2<<20)
	defer pool.Close()
	defer pool.stall()() // Nothing is sieved meanwhile.
	f := pool.open("")
	defer f.Close()
	from := crawl.Entry{URL: pageURL(0, 0)}
	for i := 0; !f.spilled; i++ {
		f.Add(from, linksOf(pageURL(1, i)))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.budget = 1 << 20
	copies, links := 0, f.backlog.links
	for i := range pages {
		before := unsafe.SliceData(f.backlog.open.plain)
		f.addToBacklog(toFollow, &from, linksOf(pageURL(0, i)))
		if unsafe.SliceData(f.backlog.open.plain) != before {
			copies++
		}
	}
	if links = f.backlog.links - links; links != pages || copies > pages/10 {
		t.Errorf("%d pages brought %d links, and copied the open block %d times", pages, links, copies)
	}
}
