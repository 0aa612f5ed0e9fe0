package ledger

// This file has the calls about retries, and about the deleted crawls that are kept for others.

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// Retries returns the crawls that retry one, oldest first.
func (l *Ledger) Retries(id string) []string {
	return view(l, func(s *rules.State) []string { return s.Catalog.Retries(id) })
}

// Retried is rules.State.Retried.
func (l *Ledger) Retried(id string) []string {
	return view(l, func(s *rules.State) []string { return s.Catalog.Retried(id) })
}

// IsKept reports whether a crawl has been deleted, and exists only for others.
func (l *Ledger) IsKept(id string) bool {
	return view(l, func(s *rules.State) bool { return s.Catalog.IsKept(id) })
}

// Kept is rules.State.Kept.
func (l *Ledger) Kept(patience time.Duration, passOver func(id, tenant string) bool) Kept {
	return view(l, func(s *rules.State) Kept { return s.Catalog.Kept(time.Now(), patience, passOver) })
}

// Unexamined is rules.State.Unexamined.
func (l *Ledger) Unexamined(tenant string, since time.Time) int {
	return view(l, func(s *rules.State) int { return s.Catalog.Unexamined(tenant, since) })
}

// Examined records what has been found of some kept crawls.
func (term *Term) Examined(ctx context.Context, kept Kept, unneeded, needed []string) error {
	return errors.Join(
		updateEach(ctx, term, slices.Collect(slices.Chunk(unneeded, rules.HeadsPerTxn)), 1, func(s *rules.State, t *rules.Tx, ids []string) { s.Catalog.EraseKept(t, ids) }),
		updateEach(ctx, term, needed, rules.HeadsPerTxn, func(s *rules.State, t *rules.Tx, id string) { s.Catalog.NoteNeeded(t, id, kept) }))
}

// NeedsReview reports whether the crawls that older releases have retired may have unknown retries.
func (l *Ledger) NeedsReview() bool {
	return view(l, func(s *rules.State) bool { return s.Catalog.NeedsReview() })
}

// NoteRetry records which crawls one retries that an older release has retired.
func (term *Term) NoteRetry(ctx context.Context, c Crawl) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Catalog.NoteRetry(t, c.ID, c.Record.Tenant, c.Spec.Retry.Of) })
}

// NoteReviewed says that NoteRetry has been called for all of those.
func (term *Term) NoteReviewed(ctx context.Context) error {
	return errors.Join(term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Catalog.NoteReviewed(t) }),
		updateEach(ctx, term, view(term.ledger, func(s *rules.State) []rules.Leftover { return s.Catalog.LeftoverMarks() }), rules.KeysPerTxn, func(s *rules.State, t *rules.Tx, l rules.Leftover) { t.Drop(l) }))
}
