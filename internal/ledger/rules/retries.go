package rules

// A retry holds only what the crawls before it have missed, so their pages are part of its archive.
// A crawl that is deleted while it has a retry is therefore only kept out of sight, until its last retry is gone.

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire"
)

type retryState struct {
	// Both are by the crawl that is retried. A retry moves from the first to the second in one revision, but in any order.
	inLedger, inStore sortedSets[string]

	retired map[string]*wire.RetiredRetry
	kept    map[string]*wire.KeptCrawl
}

func newRetryState() retryState {
	return retryState{sortedSets[string]{}, sortedSets[string]{}, map[string]*wire.RetiredRetry{}, map[string]*wire.KeptCrawl{}}
}

func (s *State) setRetiredRetry(id string, retry *wire.RetiredRetry) {
	s.indexRetiredRetry(id, (*sortedSet).remove, -1)
	setOrDelete(s.retries.retired, id, retry)
	s.indexRetiredRetry(id, (*sortedSet).add, +1)
}

func (s *State) indexRetiredRetry(id string, edit func(*sortedSet, string), sign int) {
	if retry := s.retries.retired[id]; retry != nil {
		s.footprints[retry.Tenant] += sign * bytesPerRequest
		for _, retried := range retry.Of {
			s.retries.inStore.edit(retried, id, edit)
		}
	}
}

// Retries returns the crawls that retry one, oldest first, apart from those that have been deleted.
func (s *State) Retries(id string) []string {
	all := slices.Concat(s.retries.inStore[id], s.retries.inLedger[id])
	slices.Sort(all)
	return slices.DeleteFunc(all, s.IsKept)
}

// IsKept reports whether a crawl has been deleted, and exists only for its retries.
func (s *State) IsKept(id string) bool { return s.retries.kept[id] != nil }

// isGone reports whether a crawl is deleted as far as users can tell.
func (t *Tx) isGone(id string) bool {
	t.depend(keyKept + id)
	return t.isDeleted(id) || t.IsKept(id)
}

// NeedsReview reports whether older releases have retired crawls of which the ledger does not know what they retry.
func (s *State) NeedsReview() bool { return s.retired != nil && !s.retired.Reviewed }

// NeedsEncryption reports whether the records of such crawls may have headers in the clear.
func (s *State) NeedsEncryption() bool { return s.retired != nil && !s.retired.Encrypted }

func (s *State) mayHaveRetries(id string) bool {
	known := len(s.retries.inLedger[id]) + len(s.retries.inStore[id])
	return known > 0 || s.NeedsReview() && id <= s.retired.Newest
}

// checkRetried refuses the retry of a crawl that has been deleted meanwhile.
func (a *Admission) checkRetried(s Submission) error {
	if of := s.Spec.Retry.Of; len(of) > 0 {
		if a.isGone(of[len(of)-1]) {
			return ErrNoCrawl
		}
		a.account(s.Tenant).hasBase = true
	}
	return nil
}

// noteRetired keeps what must still be known of a crawl's part in retries once it has left the ledger.
func (t *Tx) noteRetired(c *crawlState) {
	if c.spec.IsRetry() {
		t.NoteRetry(c.id, c.record.Tenant, c.spec.Retry.Of)
	}
	if t.depend(keyKept + c.id); t.IsKept(c.id) {
		t.put(keyKept+c.id, &wire.KeptCrawl{Tenant: c.record.Tenant, Bytes: chargedBytes(c.head)})
	}
}

// NoteRetry records which crawls a retired one retries.
func (t *Tx) NoteRetry(id, tenant string, of []string) {
	if !t.isDeleted(id) {
		t.put(keyRetry+id, &wire.RetiredRetry{Tenant: tenant, Of: of})
	}
}

// NoteReviewed says that NoteRetry has been called for all retired retries, and whether all their headers are encrypted.
func (t *Tx) NoteReviewed(encrypted bool) {
	if t.NeedsReview() { // Those crawls have been in the ledger too.
		t.NoteReencrypted()
	}
	if t.depend(keyRetired); t.retired != nil {
		retired := proto.CloneOf(t.retired)
		retired.Reviewed, retired.Encrypted = true, encrypted
		t.put(keyRetired, retired)
	}
}

// Unneeded returns the kept crawls that no longer have a retry.
func (s *State) Unneeded() []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.retries.kept)), s.mayHaveRetries)
}

// DeleteUnneeded completes the deletion of one of those. No new retry can name it, so it stays unneeded.
func (t *Tx) DeleteUnneeded(id string) {
	if t.depend(keyKept + id); t.IsKept(id) {
		t.erase(id, t.retries.kept[id])
		t.delete(keyKept + id)
	}
}
