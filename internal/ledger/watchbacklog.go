package ledger

// This file has the calls for the backlogs of collections.

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// DueBacklogs is rules.State.DueBacklogs.
func (l *Ledger) DueBacklogs() []rules.DueBacklog {
	return view(l, func(s *rules.State) []rules.DueBacklog { return s.Collections.DueBacklogs() })
}

// BacklogObjects is rules.State.BacklogObjects.
func (l *Ledger) BacklogObjects() []string {
	return view(l, func(s *rules.State) []string { return s.Collections.BacklogObjects() })
}

// LocateBacklog is rules.State.LocateBacklog. It is as recent as the caller's last read.
func (l *Ledger) LocateBacklog(crawl string) (*wire.CollectionManifest, error) {
	return view2(l, func(s *rules.State) (*wire.CollectionManifest, error) { return s.Collections.LocateBacklog(crawl) })
}

// ChangeBacklog is rules.Tx.ChangeBacklog.
func (term *Term) ChangeBacklog(ctx context.Context, c rules.BacklogChange) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Collections.ChangeBacklog(t, c) })
}
