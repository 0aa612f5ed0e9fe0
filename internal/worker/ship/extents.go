package ship

import (
	"cmp"
	"context"
	"io"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A crawl's records travel in an extent if they are many. They are then never written again.

// Store uploads an extent, and meanwhile has write add about size bytes to a pack. It returns when both are stored, and fails as Ship does.
func (s *Shipper) Store(ctx context.Context, crawl string, extent *pack.Writer, size int64, write func(*pack.Writer)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	uploaded := make(chan error, 1)
	go func() { uploaded <- wait.Retry(ctx, nil, func() error { return extent.Upload(ctx, s.store) }) }()
	_, err := s.Ship(ctx, crawl, size, func(w *pack.Writer) *wire.Commit { write(w); return nil })
	return cmp.Or(<-uploaded, err)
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
