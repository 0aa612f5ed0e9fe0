package public

// While a crawl's record is lost, others' captures are served, but nothing is said to be missing, and no list is given.

import (
	"context"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/wire"
)

func anyCrawl(*wire.Member) bool { return true }

// ranOnlyAt chooses the crawls whose captures a link to one time may mean, where the nearest that is found has another.
func ranOnlyAt(wanted, found time.Time) func(*wire.Member) bool {
	return func(m *wire.Member) bool {
		ran := func(at time.Time) bool {
			return m.Started/int64(time.Second) <= at.Unix() && at.Unix() <= m.Ended/int64(time.Second)
		}
		return ran(wanted) && !ran(found)
	}
}

// checkRecords fails if one of some crawls lacks its record.
func (r *request) checkRecords(ctx context.Context, matters func(*wire.Member) bool) error {
	lost, err := r.captures.Recordless(ctx)
	if slices.ContainsFunc(lost, matters) {
		return collection.ErrRecordLost
	}
	return err
}
