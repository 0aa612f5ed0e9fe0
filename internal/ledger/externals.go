package ledger

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// ExternalSources is rules.State.ExternalSources.
func (l *Ledger) ExternalSources() (due, others map[string]*wire.ExternalSource) {
	due = view(l, func(s *rules.State) (due map[string]*wire.ExternalSource) {
		due, others = s.Collections.ExternalSources(time.Now())
		return due
	})
	return due, others
}

// DueExternalSource is rules.State.DueExternalSource.
func (l *Ledger) DueExternalSource(id string) *wire.ExternalSource {
	return view(l, func(s *rules.State) *wire.ExternalSource { return s.Collections.DueExternalSource(id, time.Now()) })
}

// Needers is rules.State.Needers.
func (l *Ledger) Needers(id string) map[string][]*wire.Need {
	return view(l, func(s *rules.State) map[string][]*wire.Need { return s.Collections.Needers(id) })
}

// IsUnlisted is rules.State.IsUnlisted.
func (l *Ledger) IsUnlisted(id string) bool {
	return view(l, func(s *rules.State) bool { return s.Collections.IsUnlisted(id) })
}

// LeavesCaptures is rules.State.LeavesCaptures.
func (l *Ledger) LeavesCaptures(c Crawl) bool {
	return view(l, func(s *rules.State) bool { return s.Collections.LeavesCaptures(c) })
}

// IsExternalSourceOf is rules.State.IsExternalSourceOf.
func (l *Ledger) IsExternalSourceOf(collection, id string) bool {
	return view(l, func(s *rules.State) bool { return s.Collections.IsExternalSourceOf(collection, id) })
}

// IsReliable is rules.State.IsReliable.
func (l *Ledger) IsReliable(collection, id, original string) bool {
	return view(l, func(s *rules.State) bool { return s.Collections.IsReliable(collection, id, original) })
}

// SettleExternalSource is rules.Tx.SettleExternalSource. Any coordinator may call it.
func (l *Ledger) SettleExternalSource(ctx context.Context, c Crawl, read *wire.ExternalSource, s rules.Settlement) error {
	return l.update(ctx, l.control, func(state *rules.State, t *rules.Tx) error {
		state.Collections.SettleExternalSource(t, c, read, s)
		return nil
	})
}

// DoubtOverlisted is rules.Tx.DoubtOverlisted.
func (l *Ledger) DoubtOverlisted(ctx context.Context) error {
	if !view(l, func(s *rules.State) bool { return s.Collections.HasOverlisted() }) {
		return nil
	}
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
		s.Collections.DoubtOverlisted(t)
		return nil
	})
}

// WasSignedIn is rules.State.WasSignedIn.
func (l *Ledger) WasSignedIn(id string) bool {
	return view(l, func(s *rules.State) bool { return s.Catalog.WasSignedIn(id) })
}

// IsIn is rules.State.IsIn.
func (l *Ledger) IsIn(id, collection string) bool {
	return view(l, func(s *rules.State) bool { return s.Collections.IsIn(id, collection) })
}

// Around is rules.State.Around.
func (l *Ledger) Around(c Crawl) []string {
	return view(l, func(s *rules.State) []string { return s.Collections.Around(c) })
}

// ReferencesTo is rules.State.ReferencesTo. Nobody may change what it returns.
func (l *Ledger) ReferencesTo(id string) map[string]*wire.Need {
	return view(l, func(s *rules.State) map[string]*wire.Need { return s.Collections.ReferencesTo(id) })
}

// Unmatched is rules.State.Unmatched.
func (l *Ledger) Unmatched() map[string]*wire.ExternalSource {
	return view(l, func(s *rules.State) map[string]*wire.ExternalSource { return s.Collections.Unmatched() })
}

// DueMatch is rules.State.DueMatch.
func (l *Ledger) DueMatch(id string) *wire.ExternalSource {
	return view(l, func(s *rules.State) *wire.ExternalSource { return s.Collections.DueMatch(id) })
}

// Menders is rules.State.Menders.
func (l *Ledger) Menders(id string) []string {
	return view(l, func(s *rules.State) []string { return s.Collections.Menders(id) })
}

// NoteMatched records all the references that were found for a crawl with a record. Any coordinator may call it.
func (l *Ledger) NoteMatched(ctx context.Context, id string, read *wire.ExternalSource, references rules.References) error {
	for source, some := range references {
		if err := l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error {
			s.Collections.NoteReferences(t, source, read.Tenant, some)
			return nil
		}); err != nil {
			return err
		}
	}
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error { s.Collections.NoteMatched(t, id, read); return nil })
}

// RestartReaders is rules.Tx.RestartReaders.
func (term *Term) RestartReaders(ctx context.Context) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Catalog.RestartReaders(t) })
}

// AskReadersToYield is rules.Tx.AskReadersToYield.
func (term *Term) AskReadersToYield(ctx context.Context) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Catalog.AskReadersToYield(t) })
}

// ReferencesFrom is rules.State.ReferencesFrom.
func (l *Ledger) ReferencesFrom(id string) map[string]*wire.Need {
	return view(l, func(s *rules.State) map[string]*wire.Need { return s.Collections.ReferencesFrom(id) })
}
