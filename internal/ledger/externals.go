package ledger

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// Externals has a ledger's calls about the revisits whose originals may lie in other crawls.
type Externals struct{ ledger *Ledger }

// DoubtOverlisted is rules.Collections.DoubtOverlisted.
func (e Externals) DoubtOverlisted(ctx context.Context) error {
	if !View(e.ledger, (*rules.Collections).HasOverlisted) {
		return nil
	}
	return e.ledger.Update(ctx, OwnWork, func(s *rules.State, t *rules.Tx) error {
		s.Collections.DoubtOverlisted(t)
		return nil
	})
}

// NoteMatched records all the references that were found for a crawl with a record. Any coordinator may call it.
func (e Externals) NoteMatched(ctx context.Context, call *Call, id string, read *wire.ExternalSource, references rules.References) error {
	for source, some := range references {
		if err := e.ledger.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
			s.Collections.NoteReferences(t, source, read.Tenant, some)
			return nil
		}); err != nil {
			return err
		}
	}
	return e.ledger.Update(ctx, call, func(s *rules.State, t *rules.Tx) error { s.Collections.NoteMatched(t, id, read); return nil })
}
