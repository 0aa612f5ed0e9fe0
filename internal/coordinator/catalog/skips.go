package catalog

import (
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
)

// Skips counts the URLs that a crawl has left out, by the reason.
func Skips(c ledger.Crawl) map[crawl.Skip]int64 {
	skips := map[crawl.Skip]int64{}
	for why, n := range c.Head.Position.GetSkips() {
		skips[crawl.Skip(why)] = n
	}
	return skips
}
