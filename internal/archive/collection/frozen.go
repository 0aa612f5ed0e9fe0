package collection

import (
	"context"
	"errors"
	"iter"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

// ErrChanged is what a frozen Reader fails with once it cannot give the same captures any more.
var ErrChanged = errors.New("a crawl has left the collection, or has been thinned, while the collection was being read; ask again")

// Freeze is for a caller that reads the collection several times, and must find the same each time. It returns the members, and must come first.
// Later lookups find all captures of those crawls, or fail. They may find other crawls' too, which the caller passes over.
func (r *Reader) Freeze(ctx context.Context) (map[string]*wire.Member, error) {
	members, err := r.Members(ctx)
	source := r.source
	r.maxAge, r.source = math.MaxInt64, func(ctx context.Context, damaged string) (*wire.CollectionManifest, error) {
		manifest, err := source(ctx, damaged)
		if err != nil {
			return nil, err
		}
		now, err := r.membersOf(ctx, manifest)
		if err != nil {
			return nil, unread{err}
		}
		for id, was := range members {
			if !proto.Equal(was, now[id]) {
				return nil, ErrChanged
			}
		}
		return manifest, nil
	}
	return members, err
}

// ScanPages yields the pages with their titles, newest first, from the one with a Key on. An empty key is the start.
func (r *Reader) ScanPages(ctx context.Context, from string) iter.Seq2[Capture, error] {
	return r.Scan(ctx, max(from, pages), lastOf(pages), false)
}
