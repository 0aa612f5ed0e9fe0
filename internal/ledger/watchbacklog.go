package ledger

// This file has the calls for the backlogs of collections.

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// DueBacklogs is rules.State.DueBacklogs.
func (l *Ledger) DueBacklogs() []rules.DueBacklog { return view(l, (*rules.State).DueBacklogs) }

// BacklogObjects is rules.State.BacklogObjects.
func (l *Ledger) BacklogObjects() []string { return view(l, (*rules.State).BacklogObjects) }

// LocateBacklog is rules.State.LocateBacklog. It is as recent as the caller's last read.
func (l *Ledger) LocateBacklog(crawl string) (*wire.CollectionManifest, error) {
	return view2(l, func(s *rules.State) (*wire.CollectionManifest, error) { return s.LocateBacklog(crawl) })
}

// ChangeBacklog is rules.Tx.ChangeBacklog.
func (term *Term) ChangeBacklog(ctx context.Context, c rules.BacklogChange) error {
	return term.update(ctx, func(t *rules.Tx) { t.ChangeBacklog(c) })
}
