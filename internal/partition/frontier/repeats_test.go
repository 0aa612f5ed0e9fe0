package frontier

import (
	"math/rand/v2"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
)

func TestRepeatsDropsMenusAndNothingThatHasNotPassed(t *testing.T) {
	const pages, menu, others = 3000, 30, 20
	r, random := NewRepeats(), rand.New(rand.NewPCG(1, 2))
	// Under one key in forty, two links of the menu have the same place, and both always pass.
	r.hasher = keying{}.newHasher()
	passed, sent := map[string]bool{}, 0
	for range pages {
		var urls []string
		for i := range menu {
			urls = append(urls, pageURL(0, i))
		}
		for range others {
			urls = append(urls, pageURL(random.IntN(10), random.IntN(100_000)))
		}
		for url := range r.Drop(linksOf(urls...), 0).All() {
			passed[string(url)] = true
			sent++
		}
		for _, url := range urls {
			if !passed[url] {
				t.Fatalf("%s was dropped, and had never passed", url)
			}
		}
	}
	if sent > pages*(others+1) {
		t.Errorf("%d links passed from %d pages with %d outside their menu", sent, pages, others)
	}

	var redirect crawl.LinksBuilder
	redirect.Add([]byte(pageURL(0, 0)), crawl.HopRedirect)
	if len(r.Drop(redirect.Links(), 0)) == 0 {
		t.Error("a redirect was dropped")
	}
}
