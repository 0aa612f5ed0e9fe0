package pipeline

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestOneOrTwoSeedsSearchEachPageOfACrawlThatWasMovedIn(t *testing.T) {
	var seeds []string
	for i := range 60 {
		seeds = append(seeds, fmt.Sprintf("http://h%d.site%d.test/folder%d/%d", i%3, i%2, i%5, i))
	}
	for _, kind := range []string{crawl.ScopePage, crawl.ScopePrefix, crawl.ScopeHost, crawl.ScopeDomain, crawl.ScopeAny} {
		for _, known := range []int{len(seeds), 1} { // A scope knows only the first seed of a list.
			scope, err := crawl.NewScope(crawl.ScopeRules{Kind: kind}, seeds[:known])
			if err != nil {
				t.Fatal(err)
			}
			var shares arrivalShares
			for _, try := range []string{"first", "second"} {
				searches := make([]int, len(seeds))
				for i, url := range seeds {
					share := shares.of(crawl.Entry{URL: url, Seed: uint32(i)}, scope)
					for page := i % 2; share != nil && page < len(seeds); page += 2 { // those at its domain
						if share(seeds[page]) {
							searches[page]++
						}
					}
				}
				for page, n := range searches {
					if n < 1 || n > 2 {
						t.Errorf("%s, %d seeds known, %s try: %d seeds search %s", kind, known, try, n, seeds[page])
					}
				}
			}
		}
	}
}
