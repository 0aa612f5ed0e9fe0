package ship

import (
	"context"
	"io"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A crawl's records travel in an extent if they are many. They are then never written again.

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
func (s *Shipper) StorePage(ctx context.Context, crawl string, records io.ReaderAt, checksums *pack.Splitter) ([]*wire.Span, error) {
	var name string
	size := checksums.Size()
	err := wait.Retry(ctx, nil, func() error {
		// A try may have landed although it failed, so the next keeps its name while that is new enough.
		if next := s.Names.Extent(crawl, TransferTime(size)); name == "" || pack.Generation(next) > pack.Generation(name) {
			name = next
		}
		return s.store.Put(ctx, name, records, size)
	})
	if err != nil {
		return nil, err
	}
	return pack.Split(name, 0, size, checksums.Checksums()), nil
}
