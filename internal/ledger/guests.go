package ledger

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// Guests is rules.State.Guests.
func (l *Ledger) Guests() (due, others map[string]*wire.Guest) {
	due = view(l, func(s *rules.State) (due map[string]*wire.Guest) {
		due, others = s.Guests(time.Now())
		return due
	})
	return due, others
}

// DueGuest is rules.State.DueGuest.
func (l *Ledger) DueGuest(id string) *wire.Guest {
	return view(l, func(s *rules.State) *wire.Guest { return s.DueGuest(id, time.Now()) })
}

// Needers is rules.State.Needers.
func (l *Ledger) Needers(id string) map[string][]*wire.Need {
	return view(l, func(s *rules.State) map[string][]*wire.Need { return s.Needers(id) })
}

// IsUnlisted is rules.State.IsUnlisted.
func (l *Ledger) IsUnlisted(id string) bool {
	return view(l, func(s *rules.State) bool { return s.IsUnlisted(id) })
}

// LeavesCaptures is rules.State.LeavesCaptures.
func (l *Ledger) LeavesCaptures(id string) bool {
	return view(l, func(s *rules.State) bool { return s.LeavesCaptures(id) })
}

// IsReliable is rules.State.IsReliable.
func (l *Ledger) IsReliable(collection, id, original string) bool {
	return view(l, func(s *rules.State) bool { return s.IsReliable(collection, id, original) })
}

// SettleGuest is rules.Tx.SettleGuest. Any coordinator may call it.
func (l *Ledger) SettleGuest(ctx context.Context, c Crawl, read *wire.Guest, embeds map[string][]int64) error {
	return l.update(ctx, l.control, func(t *rules.Tx) error {
		t.SettleGuest(c, read, embeds)
		return nil
	})
}

// DoubtOverlisted is rules.Tx.DoubtOverlisted.
func (l *Ledger) DoubtOverlisted(ctx context.Context) error {
	if !view(l, (*rules.State).HasOverlisted) {
		return nil
	}
	return l.update(ctx, l.control, func(t *rules.Tx) error {
		t.DoubtOverlisted()
		return nil
	})
}
