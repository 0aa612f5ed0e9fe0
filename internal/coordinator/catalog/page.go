package catalog

// This file bounds the memory of one page of a list. A record may have a megabyte of seeds, and
// nothing tells which do before they are read. So only small ones are read side by side.

import (
	"context"
	"errors"
	"io"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	maxPageBytes     = 4 << 20
	smallRecordBytes = 32 << 10
	recordsAtOnce    = maxPageBytes / smallRecordBytes
)

var errLarge = errors.New("the record is large")

// readEach yields the crawls with these ids, in order. It calls read for those that are not known,
// first with a catalog that fails with errLarge for a large record. The caller stops at an error.
func (c Catalog) readEach(ctx context.Context, ids []string, known map[string]ledger.Crawl,
	read func(context.Context, Catalog, string) (ledger.Crawl, error),
) iter.Seq2[ledger.Crawl, error] {
	wary := c
	wary.Store = smallObjects{c.Store}
	return func(yield func(ledger.Crawl, error) bool) {
		for some := range slices.Chunk(ids, recordsAtOnce) {
			found, errs := make([]ledger.Crawl, len(some)), make([]error, len(some))
			reads := store.NewGroup(ctx)
			for i, id := range some {
				if found[i] = known[id]; found[i].ID == "" {
					reads.Go(func(ctx context.Context) error {
						found[i], errs[i] = read(ctx, wary, id)
						return nil
					})
				}
			}
			_ = reads.Wait() // see errs
			for i, id := range some {
				if c.Ledger.IsKept(id) {
					continue
				}
				one, err := found[i], errs[i]
				if errors.Is(err, errLarge) {
					one, err = read(ctx, c, id)
				}
				if (one.ID != "" || err != nil) && !yield(one, err) { // One without an ID has been deleted.
					return
				}
			}
		}
	}
}

func (c Catalog) decodeCached(id string, data []byte) (ledger.Crawl, error) {
	if _, wary := c.Store.(smallObjects); wary && len(data) > smallRecordBytes {
		return ledger.Crawl{}, errLarge
	}
	return decode(id, data)
}

func bytesOf(c ledger.Crawl) int {
	return proto.Size(&wire.RetiredCrawl{Record: c.Record, Head: c.Head, Files: c.Files, Seeds: c.Spec.Seeds})
}

// smallObjects is a store whose readers fail with errLarge beyond smallRecordBytes.
type smallObjects struct{ store.Store }

func (s smallObjects) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	body, err := s.Store.Get(ctx, name, offset, length)
	if err != nil {
		return nil, err
	}
	return &smallBody{ReadCloser: body}, nil
}

type smallBody struct {
	io.ReadCloser
	read int
}

func (b *smallBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if b.read += n; b.read > smallRecordBytes {
		return n, errLarge
	}
	return n, err
}
