package ledger

import (
	"context"
	"fmt"

	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// AwaitErasureCheck returns once a crawl can rely on what a collection lists.
func (l *Ledger) AwaitErasureCheck(ctx context.Context, collection string) error {
	if l.mirror.Await(ctx, func(s *rules.State) bool { return !s.Collections.MayListErased(collection) }) != nil {
		return fmt.Errorf("%w: the collection's crawls are being checked after a restore", ErrUnavailable)
	}
	return nil
}
