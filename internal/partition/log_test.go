package partition

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A polite crawl commits one page at a time, which is the worst case for a log
// that must stay in four pieces.
func TestLogOfAPoliteCrawlCostsLessThanItsPages(t *testing.T) {
	const pageBytes = 7000
	for _, pages := range []int{300, 3000} {
		t.Run(fmt.Sprint(pages), func(t *testing.T) {
			b := newBench(t, func(*crawl.Spec) {})
			b.site = tree(pages, 1)
			for b.ending == nil {
				b.advance(time.Second)
				if v, _, _ := b.p.Lend(b.now); v != nil {
					v.Tasks = v.Tasks[:1]
					b.run(v)
				}
				b.commit()
			}
			each := b.store.Stats().PutBytes / b.head.Position.Sequence
			if t.Logf("%d bytes a commit", each); each > pageBytes/2 {
				t.Errorf("the log costs %d bytes a commit", each)
			}
		})
	}
}
