package rules

// This file tells whether a crawl is the base of another, against which that is deduplicated, or of a schedule's next run.
//
// The ledger knows only of the dependents that it holds, so a chain of crawls leaves nothing in it. A dependent
// retires with its base or after it. So all the dependents of a crawl in the ledger are in the ledger too, and only the
// catalog has those of a retired one.

import (
	"slices"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
)

// ErrNoBase is for a crawl whose base its tenant does not have.
func ErrNoBase() error { return &BoundError{"dedup_against", "the crawl's tenant has no such crawl"} }

// LastRetirement changes whenever crawls retire.
func (s *Catalog) LastRetirement() int64 { return s.keys.stamps[keyRetired].revision }

// checkBase cannot know whose a retired crawl is. Whoever submits must have seen that in the catalog.
// A run may have a base that has been deleted, since that is kept for its schedule.
func (s *Catalog) checkBase(t *Tx, submission Submission) error {
	if submission.Spec.Collection == "" && submission.Spec.OnlyNew != nil {
		return &BoundError{"only_new", "the crawl must be in a collection"}
	} else if submission.Spec.Collection == "" && submission.Spec.ReadsCollection() {
		return &BoundError{"dedup_against", "the crawl must be in a collection"}
	}
	base := submission.Spec.Base()
	if base == "" || submission.schedule != "" {
		return nil
	}
	if c := s.crawls.byID[base]; s.isGone(t, base) || c != nil && c.record.Tenant != submission.Tenant {
		return ErrNoBase()
	}
	return nil
}

// isBase reports whether a crawl in the ledger, or another schedule than its own, has a crawl as its base. For its own, see noteRunDeleted.
func (s *Catalog) isBase(t *Tx, doomed Crawl) bool {
	another := func(schedule string) bool { return schedule != doomed.Record.Schedule }
	return len(s.dependents[doomed.ID]) > 0 && !failpoint.On("erase-base") || slices.ContainsFunc(s.schedules.bases[doomed.ID], another)
}

// mayBeNeeded is false if no crawl in the catalog follows or needs one, and none in the ledger can need it.
// It takes the LastRetirement from before the catalog was found to have none, or else -1.
func (s *Catalog) mayBeNeeded(t *Tx, doomed Crawl, asked int64) bool {
	if doomed.Spec.IsImport() {
		return false
	}
	if len(s.needers[doomed.ID]) > 0 || len(s.readers[doomed.Record.Tenant]) > 0 {
		return true
	}
	if s.crawls.byID[doomed.ID] != nil {
		return false
	}
	t.depend(keyRetired)
	return s.LastRetirement() != asked
}
