package catalog

import (
	"context"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/store"
)

const lockedPrefix = "locked/"

// A LockedCopy is what a replica with Object Lock still has of a crawl that has been deleted or thinned.
// The main store has an empty object for each, whose name says it all. So they cost the ledger nothing, and a listing is their report.
type LockedCopy struct {
	Crawl string
	store.Locked
	Tried time.Time // when the replica last refused
}

// Name is that of its object. It sorts by crawl, and then by Tried.
func (c LockedCopy) Name() string {
	return fmt.Sprintf("%s%s/%d-%d-%d-%d", lockedPrefix, c.Crawl, c.Tried.Unix(), max(0, c.Until.Unix()), c.Versions, c.Bytes)
}

// LockedCopies yields those of one crawl, or of all crawls after an id if that is empty. A crawl has several if a leader has died while it replaced one.
func LockedCopies(ctx context.Context, s store.Store, crawl, after string) iter.Seq2[LockedCopy, error] {
	return func(yield func(LockedCopy, error) bool) {
		for object, err := range s.List(ctx, lockedPrefix+crawl, lockedPrefix+after+"/~") {
			var c LockedCopy
			var tried, until int64
			id, rest, _ := strings.Cut(strings.TrimPrefix(object.Name, lockedPrefix), "/")
			_, _ = fmt.Sscanf(rest, "%d-%d-%d-%d", &tried, &until, &c.Versions, &c.Bytes) // The name is compared below.
			if c.Crawl, c.Tried = id, time.Unix(tried, 0).UTC(); until > 0 {
				c.Until = time.Unix(until, 0).UTC()
			}
			if (err != nil || IsID(id) && c.Name() == object.Name) && !yield(c, err) {
				return
			}
		}
	}
}
