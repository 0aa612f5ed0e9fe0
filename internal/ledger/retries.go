package ledger

// This file has the calls about retries, and about the deleted crawls that are kept for others.

import (
	"context"
	"errors"
	"slices"

	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// Examined records what has been found of some kept crawls.
func (term *Term) Examined(ctx context.Context, kept Kept, unneeded, needed []string) error {
	return errors.Join(
		updateEach(ctx, term, slices.Collect(slices.Chunk(unneeded, rules.HeadsPerTxn)), 1, func(s *rules.State, t *rules.Tx, ids []string) { s.Catalog.EraseKept(t, ids) }),
		updateEach(ctx, term, needed, rules.HeadsPerTxn, func(s *rules.State, t *rules.Tx, id string) { s.Catalog.NoteNeeded(t, id, kept) }))
}

// NoteReviewed says that NoteRetry has been called for all of those.
func (term *Term) NoteReviewed(ctx context.Context) error {
	return errors.Join(term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Catalog.NoteReviewed(t) }),
		updateEach(ctx, term, View(term.Ledger, (*rules.Catalog).LeftoverMarks), rules.KeysPerTxn, func(s *rules.State, t *rules.Tx, l rules.Leftover) { t.Drop(l) }))
}
