package ship

import (
	"context"
	"io"
	"time"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A crawl's records travel in an extent if they are many. They are then never written again.

// longestGuess bounds what one upload's pace says of the next. One that is abandoned is not collected before its time is up.
const longestGuess = time.Hour

// ShipWith is Ship for sections that name an extent, which it uploads meanwhile.
func (s *Shipper) ShipWith(ctx context.Context, extent *pack.Writer, crawl string, size int64, write WriteFunc) (*wire.CommitResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	stored := make(chan struct{})
	go func() {
		if wait.Retry(ctx, nil, func() error { return extent.Upload(ctx, s.store) }) == nil {
			close(stored)
		}
	}()
	sh, index := s.add(crawl, size, stored, write)
	result, err := s.await(ctx, sh, index)
	if err != nil || result != nil {
		return result, err
	}
	select {
	case <-stored:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if index < 0 {
		return nil, nil
	}
	// The ledger takes one call of a worker at a time, so this commit too waits for others.
	return s.Ship(ctx, crawl, 0, func(*pack.Writer) *wire.Commit { return sh.commits[index] })
}

// StorePage stores the records of one large page, which checksums has seen, as an extent for a later commit to name. It fails only when ctx ends.
// An upload that has outlasted its name's generation is made again under a later one, since the commit could be rejected as too old.
func (s *Shipper) StorePage(ctx context.Context, crawl string, records io.ReaderAt, checksums *pack.Splitter) ([]*wire.Span, error) {
	size := checksums.Size()
	mebibytes := time.Duration(1 + size>>20)
	allowed := max(TransferTime(size), min(2*mebibytes*time.Duration(s.perMiB.Load()), longestGuess))
	for {
		name, took, err := s.putExtent(ctx, crawl, records, size, allowed)
		if err != nil {
			return nil, err
		}
		s.perMiB.Store(int64(took / mebibytes))
		if !s.Names.hasOutlasted(name, took-allowed) {
			return pack.Split(name, 0, size, checksums.Checksums()), nil
		}
		allowed = 2 * took
	}
}

// putExtent names an extent for an upload that takes the time allowed, and returns what the try that succeeded took.
func (s *Shipper) putExtent(ctx context.Context, crawl string, records io.ReaderAt, size int64, allowed time.Duration) (name string, took time.Duration, err error) {
	err = wait.Retry(ctx, nil, func() error {
		// A try may have landed although it failed, so the next keeps its name while that is new enough.
		if next := s.Names.Extent(crawl, allowed); name == "" || pack.Generation(next) > pack.Generation(name) {
			name = next
		}
		began := time.Now()
		defer func() { took = time.Since(began) }()
		return s.store.Put(ctx, name, records, size)
	})
	return name, took, err
}
