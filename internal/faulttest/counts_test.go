package faulttest

// These tests are of what a crawl that ends early says that it has discovered.

import (
	"fmt"

	"github.com/harborlight/fairshare/internal/api"
)

// namedBy counts the seed, and the pages to which some saved ones lead.
func (s *site) namedBy(saved map[string]bool) int64 {
	named := map[int]bool{0: true}
	for n := range s.pages {
		if !saved[s.url(n)] || s.kind(n) == missing {
			continue
		}
		for _, child := range s.children(n) {
			named[child] = true
		}
		for _, above := range []int{n / 2, n / fanOut} {
			if s.kind(n) != moved && len(s.children(above)) > 0 {
				named[above] = true
			}
		}
	}
	return int64(len(named))
}

const distinctSeeds = 3000

// submitSlowList starts a crawl whose list has each seed twice, and takes a minute to read. Its robots.txt names one more URL.
func (n *newsroom) submitSlowList(limits string) (c api.Crawl) {
	n.slowSeeds.Store(true)
	o := n.open(smallOutlet())
	var text []byte
	for i := range 2 * distinctSeeds {
		text = fmt.Appendf(text, "%s%0600d\n", o.url("/"), i/2)
	}
	var list api.SeedList
	n.call("POST /v1/seed-lists", string(text), &list)
	n.call("POST /v1/crawls", fmt.Sprintf(`{"seed_list": %q, "limits": {%s}}`, list.ID, limits), &c)
	return c
}
