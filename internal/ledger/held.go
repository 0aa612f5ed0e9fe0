package ledger

// This file has the calls about deleted crawls whose files stay.

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// Hold is rules.State.Hold.
func (l *Ledger) Hold(id string) (rules.Hold, bool) {
	return view2(l, func(s *rules.State) (rules.Hold, bool) { return s.Catalog.Hold(id, time.Now()) })
}

// Holds is rules.State.Holds.
func (l *Ledger) Holds(tenant string, limit int) []rules.Hold {
	return view(l, func(s *rules.State) []rules.Hold { return s.Catalog.Holds(tenant, time.Now(), limit) })
}

// NoteUnreadable says that damage hides what others need of a crawl.
func (l *Ledger) NoteUnreadable(ctx context.Context, id string) error {
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error { s.Catalog.SetUnreadable(t, id, true); return nil })
}

// WantsDiscard is rules.State.WantsDiscard.
func (l *Ledger) WantsDiscard(id string) bool {
	return view(l, func(s *rules.State) bool { return s.Catalog.WantsDiscard(id) })
}

// AskToDiscard is rules.Tx.AskToDiscard.
func (l *Ledger) AskToDiscard(ctx context.Context, id string) error {
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error { s.Catalog.AskToDiscard(t, id); return nil })
}
