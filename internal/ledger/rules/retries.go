package rules

// A retry holds only what the crawls before it have missed, so their pages are part of its archive.
// A crawl that is deleted while it has a retry is therefore kept (kept.go).

import (
	"slices"

	"github.com/harborlight/fairshare/internal/wire"
)

type retryState struct {
	// Both are by the crawl that is retried. A retry moves from the first to the second in one revision, but in any order.
	inLedger, inStore sortedSets[string]

	retired map[string]*wire.RetiredRetry
}

func newRetryState() retryState {
	return retryState{sortedSets[string]{}, sortedSets[string]{}, map[string]*wire.RetiredRetry{}}
}

func (s *Catalog) setRetiredRetry(id string, retry *wire.RetiredRetry) {
	s.indexRetiredRetry(id, (*sortedSet).remove, -1)
	setOrDelete(s.retries.retired, id, retry)
	s.indexRetiredRetry(id, (*sortedSet).add, +1)
}

func (s *Catalog) indexRetiredRetry(id string, edit func(*sortedSet, string), sign int) {
	if retry := s.retries.retired[id]; retry != nil {
		s.footprints.charge(retry.Tenant, sign*bytesPerRequest)
		for _, retried := range retry.Of {
			s.retries.inStore.edit(retried, id, edit)
		}
	}
}

// Retries returns the crawls that retry one, oldest first, apart from those that have been deleted.
func (s *Catalog) Retries(id string) []string {
	all := slices.Concat(s.retries.inStore[id], s.retries.inLedger[id])
	slices.Sort(all)
	return slices.DeleteFunc(all, s.IsKept)
}

// Retried returns the crawls that a retired one retries, even if its record is lost.
func (s *Catalog) Retried(id string) []string { return s.retries.retired[id].GetOf() }

// NeedsReview reports whether older releases have retired crawls of which the ledger does not know what they retry.
func (s *Catalog) NeedsReview() bool { return s.retired != nil && !s.retired.Reviewed }

// mayHaveRetries counts a retry that has been deleted only for the sake of its own retries. What others need of it lies in its own records.
func (s *Catalog) mayHaveRetries(id string) bool {
	seen := map[string]bool{}
	for ids := []string{id}; len(ids) > 0; ids = ids[1:] {
		for _, retry := range slices.Concat(s.retries.inLedger[ids[0]], s.retries.inStore[ids[0]]) {
			if !s.IsKept(retry) {
				return true
			} else if !seen[retry] {
				ids, seen[retry] = append(ids, retry), true
			}
		}
	}
	return s.NeedsReview() && id <= s.retired.Newest
}

// checkRetried refuses the retry of a crawl that has been deleted meanwhile.
func (a *Admission) checkRetried(s Submission) error {
	if of := s.Spec.Retry.Of; len(of) > 0 {
		if a.catalog.isGone(a.t, of[len(of)-1]) {
			return ErrNoCrawl
		}
		a.account(s.Tenant).hasBase = true
	}
	return nil
}

// noteRetired keeps what must still be known of a crawl's part in retries once it has left the ledger.
func (s *Catalog) noteRetired(t *Tx, c *crawlState) {
	if c.spec.IsRetry() {
		s.NoteRetry(t, c.id, c.record.Tenant, c.spec.Retry.Of)
	}
	s.editKept(t, c.id, func(kept *wire.KeptCrawl) { kept.Bytes = ChargedBytes(c.head) })
}

// NoteRetry records which crawls a retired one retries.
func (s *Catalog) NoteRetry(t *Tx, id, tenant string, of []string) {
	if !s.isDeleted(t, id) {
		t.put(keyRetry+id, &wire.RetiredRetry{Tenant: tenant, Of: of})
	}
}

// NoteReviewed says that NoteRetry has been called for all retired retries.
func (s *Catalog) NoteReviewed(t *Tx) {
	if t.depend(keyRetired); s.NeedsReview() {
		t.NoteReencrypted() // Those crawls have been in the ledger too, with their headers in the clear.
		t.put(keyRetired, &wire.Retirement{Newest: s.retired.Newest, Reviewed: true, Counted: s.retired.Counted})
	}
}

// HasRetired reports whether any crawl has.
func (s *Catalog) HasRetired() bool { return s.retired != nil }
