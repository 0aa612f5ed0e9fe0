package worker

import (
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/store"
)

// A takeover is a partition's way to the store. It logs what resuming cost, from
// the arrival of the assignment to the first request. That should not grow with the crawl.
type takeover struct {
	store.Store
	log          *slog.Logger
	began        time.Time
	reads, bytes atomic.Int64
	logged       atomic.Bool
}

func (t *takeover) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	t.reads.Add(1)
	t.bytes.Add(max(length, 0)) // partitions always say how much they want
	return t.Store.Get(ctx, name, offset, length)
}

// fetching is called before each request here, and when a borrower is given any.
// A flow that has not resumed a partition has no takeover.
func (t *takeover) fetching() {
	if t != nil && !t.logged.Load() && !t.logged.Swap(true) {
		t.log.Info("resumed", "after", time.Since(t.began).Round(100*time.Microsecond), "reads", t.reads.Load(), "bytes", t.bytes.Load())
	}
}
