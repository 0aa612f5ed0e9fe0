package ledger

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// ReturnMarks is rules.Catalog.ReturnMark for each of a few hundred crawls. Any coordinator may call it.
func (l *Ledger) ReturnMarks(ctx context.Context, call *Call, marks map[string]*wire.KeptCrawl, relabelled int64) error {
	return l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
		for id, mark := range marks {
			s.Catalog.ReturnMark(t, id, mark, relabelled)
		}
		return nil
	})
}
