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
func (s *State) LastRetirement() int64 { return s.stamps[keyRetired].revision }

// checkBase cannot know whose a retired crawl is. Whoever submits must have seen that in the catalog.
// A run may have a base that has been deleted, since that is kept for its schedule.
func (t *Tx) checkBase(s Submission) error {
	if s.Spec.Collection == "" && s.Spec.OnlyNew != nil {
		return &BoundError{"only_new", "the crawl must be in a collection"}
	} else if s.Spec.Collection == "" && s.Spec.ReadsCollection() {
		return &BoundError{"dedup_against", "the crawl must be in a collection"}
	}
	base := s.Spec.Base()
	if base == "" || s.schedule != "" {
		return nil
	}
	if c := t.crawls[base]; t.isGone(base) || c != nil && c.record.Tenant != s.Tenant {
		return ErrNoBase()
	}
	return nil
}

// isBase reports whether a crawl in the ledger, or another schedule than its own, has a crawl as its base. For its own, see noteRunDeleted.
func (t *Tx) isBase(doomed Crawl) bool {
	another := func(schedule string) bool { return schedule != doomed.Record.Schedule }
	return len(t.dependents[doomed.ID]) > 0 && !failpoint.On("erase-base") || slices.ContainsFunc(t.schedules.bases[doomed.ID], another)
}

// mayBeNeeded is false if no crawl in the catalog follows or needs one, and none in the ledger can need it.
// It takes the LastRetirement from before the catalog was found to have none, or else -1.
func (t *Tx) mayBeNeeded(doomed Crawl, asked int64) bool {
	if doomed.Spec.IsImport() {
		return false
	}
	if len(t.catalog.needers[doomed.ID]) > 0 || len(t.catalog.readers[doomed.Record.Tenant]) > 0 {
		return true
	}
	if t.crawls[doomed.ID] != nil {
		return false
	}
	t.depend(keyRetired)
	return t.LastRetirement() != asked
}
