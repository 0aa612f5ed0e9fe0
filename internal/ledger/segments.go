package ledger

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// DropSegment takes a damaged segment out of the search index of the collection with an id, if it is still there. The leader then has it made again.
func DropSegment(ctx context.Context, l *Ledger, collection, name string) error {
	if View(l, func(s *rules.State) bool { return s.Segments.Has(collection, name) }) {
		l.log.Warn("a part of a collection's search index is damaged, and is made again", "segment", name)
	}
	return l.Update(ctx, OwnWork, func(s *rules.State, t *rules.Tx) error {
		s.Segments.Replace(t, collection, []*wire.Segment{{Name: name}}, nil)
		return nil
	})
}
