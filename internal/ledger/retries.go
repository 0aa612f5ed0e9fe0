package ledger

// This file has the calls about retries, and about the deleted crawls that are kept for them.

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// Retries returns the crawls that retry one, oldest first.
func (l *Ledger) Retries(id string) []string {
	return view(l, func(s *rules.State) []string { return s.Retries(id) })
}

// IsKept reports whether a crawl has been deleted, and exists only for its retries.
func (l *Ledger) IsKept(id string) bool {
	return view(l, func(s *rules.State) bool { return s.IsKept(id) })
}

// DeleteUnneeded completes the deletion of the kept crawls whose last retry is gone.
func (term *Term) DeleteUnneeded(ctx context.Context) error {
	return updateEach(ctx, term, view(term.ledger, (*rules.State).Unneeded), 1, (*rules.Tx).DeleteUnneeded)
}

// Unreviewed reports whether the crawls that older releases have retired may have unknown retries, and headers in the clear.
func (l *Ledger) Unreviewed() (retries, headers bool) {
	return view2(l, func(s *rules.State) (bool, bool) { return s.NeedsReview(), s.NeedsEncryption() })
}

// NoteRetry records which crawls one retries that an older release has retired.
func (term *Term) NoteRetry(ctx context.Context, c Crawl) error {
	return term.update(ctx, func(t *rules.Tx) { t.NoteRetry(c.ID, c.Record.Tenant, c.Spec.Retry.Of) })
}

// NoteReviewed says that NoteRetry has been called for all of those, and whether all their headers are encrypted.
func (term *Term) NoteReviewed(ctx context.Context, encrypted bool) error {
	return term.update(ctx, func(t *rules.Tx) { t.NoteReviewed(encrypted) })
}
