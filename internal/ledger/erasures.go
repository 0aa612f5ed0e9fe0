package ledger

import (
	"context"
	"fmt"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// Epoch is rules.State.Epoch.
func (l *Ledger) Epoch() int64 {
	return view(l, func(s *rules.State) int64 { return s.Backup.Epoch() })
}

// AwaitErasureCheck returns once a crawl can rely on what a collection lists.
func (l *Ledger) AwaitErasureCheck(ctx context.Context, collection string) error {
	if l.mirror.Await(ctx, func(s *rules.State) bool { return !s.Collections.MayListErased(collection) }) != nil {
		return fmt.Errorf("%w: the collection's crawls are being checked after a restore", ErrUnavailable)
	}
	return nil
}

// SetErasureCheck is rules.Tx.SetErasureCheck.
func (term *Term) SetErasureCheck(ctx context.Context, check *wire.ErasureCheck) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Collections.SetErasureCheck(t, check) })
}
