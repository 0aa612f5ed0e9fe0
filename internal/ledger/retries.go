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
	return view(l, func(s *rules.State) []string { return s.Retries(id) })
}

// Retried is rules.State.Retried.
func (l *Ledger) Retried(id string) []string {
	return view(l, func(s *rules.State) []string { return s.Retried(id) })
}

// IsKept reports whether a crawl has been deleted, and exists only for others.
func (l *Ledger) IsKept(id string) bool {
	return view(l, func(s *rules.State) bool { return s.IsKept(id) })
}

// Kept is rules.State.Kept.
func (l *Ledger) Kept(patience time.Duration, passOver func(id, tenant string) bool) Kept {
	return view(l, func(s *rules.State) Kept { return s.Kept(time.Now(), patience, passOver) })
}

// Unexamined is rules.State.Unexamined.
func (l *Ledger) Unexamined(tenant string, since time.Time) int {
	return view(l, func(s *rules.State) int { return s.Unexamined(tenant, since) })
}

// Examined records what has been found of some kept crawls.
func (term *Term) Examined(ctx context.Context, kept Kept, unneeded, needed []string) error {
	return errors.Join(
		updateEach(ctx, term, slices.Collect(slices.Chunk(unneeded, rules.HeadsPerTxn)), 1, (*rules.Tx).EraseKept),
		updateEach(ctx, term, needed, rules.HeadsPerTxn, func(t *rules.Tx, id string) { t.NoteNeeded(id, kept) }))
}

// NeedsReview reports whether the crawls that older releases have retired may have unknown retries.
func (l *Ledger) NeedsReview() bool { return view(l, (*rules.State).NeedsReview) }

// NoteRetry records which crawls one retries that an older release has retired.
func (term *Term) NoteRetry(ctx context.Context, c Crawl) error {
	return term.update(ctx, func(t *rules.Tx) { t.NoteRetry(c.ID, c.Record.Tenant, c.Spec.Retry.Of) })
}

// NoteReviewed says that NoteRetry has been called for all of those.
func (term *Term) NoteReviewed(ctx context.Context) error {
	return errors.Join(term.update(ctx, (*rules.Tx).NoteReviewed),
		updateEach(ctx, term, view(term.ledger, (*rules.State).LeftoverMarks), rules.KeysPerTxn, (*rules.Tx).Drop))
}
