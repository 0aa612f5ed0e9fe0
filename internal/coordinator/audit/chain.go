package audit

// A page finds its batches by a listing, and then checks that against the links. It reads the batches that the listing lacks
// from their other copies, and puts them back. The next page has no link from the batches before it. So each page also makes sure
// of the first batch beyond its end: whoever turns the pages gets every row, or the name of an object that is lost.

import (
	"context"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

func batchOf(link *wire.AuditLink) batch {
	return batch{newest: link.Newest, oldest: link.Oldest, digest: link.Digest, tenant: link.Tenant}
}

// followLinks merges the batches that this page answers for, and has not read.
func (r *reader) followLinks(ctx context.Context, unreadBefore int64) error {
	links := slices.Collect(maps.Values(r.previous))
	for _, head := range r.heads { // Every page has these, so each is left to the page that reaches it.
		if head.Horizon >= r.floor(unreadBefore) && head.Oldest <= r.query.until() {
			links = append(links, head)
		}
	}
	for len(links) > 0 {
		var due []*wire.AuditLink
		for len(links) > 0 && len(due) < batchesAtOnce {
			if link := links[0]; link != nil && link.Horizon >= r.query.Since && !r.has(batchOf(link)) {
				due, r.waiting = append(due, link), append(r.waiting, batchOf(link))
			}
			links = links[1:]
		}
		if err := r.merge(ctx); err != nil {
			return err
		}
		for _, link := range due {
			// Rows may reach the ledger late. A batch of those is listed after the one that it links to, too late for that one's page.
			if link.Horizon >= r.floor(unreadBefore) || link.Horizon > link.Newest {
				links = append(links, r.previous[batchOf(link)])
			}
		}
	}
	return nil
}

func (r *reader) has(b batch) bool {
	_, merged := r.previous[b]
	return merged || slices.Contains(r.waiting, b)
}

// floor returns a time before which no row gets into the page.
func (r *reader) floor(unreadBefore int64) int64 {
	floor := max(r.query.Since, unreadBefore)
	if len(r.page.Rows) > r.query.Limit {
		floor = max(floor, r.page.Rows[r.query.Limit].At)
	}
	return floor
}
