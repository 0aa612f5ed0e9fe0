package ledger

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// DoubtOverlisted is rules.Collections.DoubtOverlisted.
func (l *Ledger) DoubtOverlisted(ctx context.Context) error {
	if !View(l, (*rules.Collections).HasOverlisted) {
		return nil
	}
	return l.Update(ctx, OwnWork, func(s *rules.State, t *rules.Tx) error {
		s.Collections.DoubtOverlisted(t)
		return nil
	})
}

// NoteMatched records all the references that were found for a crawl with a record. Any coordinator may call it.
func (l *Ledger) NoteMatched(ctx context.Context, call *Call, id string, read *wire.ExternalSource, references rules.References) error {
	for source, some := range references {
		if err := l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
			s.Collections.NoteReferences(t, source, read.Tenant, some)
			return nil
		}); err != nil {
			return err
		}
	}
	return l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error { s.Collections.NoteMatched(t, id, read); return nil })
}
