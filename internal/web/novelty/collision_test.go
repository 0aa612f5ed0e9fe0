package novelty

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A long crawl makes billions of marks, so one of them is bound to have the same 31 bits as any given key.
func TestNoMarkThatCollidesMakesACalendarOfACatalogue(t *testing.T) {
	const seed, items = "http://valley.test/shelf3/item5000", 2000
	spec := crawl.DefaultSpec()
	spec.Scope.MaxDepth = new(items)
	scope, err := crawl.NewScope(spec.Scope, []string{seed})
	if err != nil {
		t.Fatal(err)
	}
	c := &trial{tracker: New(nil), queue: []crawl.Entry{{URL: seed}}, seen: map[string]bool{seed: true}}
	first := page{site: c.tracker.siteOf(c.queue[0])}
	first.at.parse([]byte(seed))
	c.tracker.marks.add(first.key(dateKey, first.at.shape) ^ 1<<40)
	for n := range items {
		if n == len(c.queue) {
			t.Fatalf("the crawl has ended with %d of %d items", n, items)
		}
		c.save(read(c.queue[n], answer{title: fmt.Sprint("Item ", 5000+n), links: []string{fmt.Sprint("item", 5001+n)}}, scope, nil))
	}
}
