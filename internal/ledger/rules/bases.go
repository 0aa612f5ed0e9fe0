package rules

// This file keeps a crawl's base, against which it is deduplicated, from being deleted before it.
// A schedule keeps the base of its next run likewise.
//
// The ledger knows only of the dependents that it holds, so a chain of crawls leaves nothing in it.
// A dependent retires after its base, and package catalog then marks it in the store. So all the
// dependents of a crawl in the ledger are in the ledger too, and only deleting a retired one needs the store.

import (
	"errors"
	"fmt"
)

// ErrNoBase is for a crawl whose base its tenant does not have.
func ErrNoBase() error { return &BoundError{"dedup_against", "the crawl's tenant has no such crawl"} }

// ErrHasDependent is the ErrConflict of deleting a base.
func ErrHasDependent(dependent string) error {
	return fmt.Errorf("%w: crawl %s is deduplicated against this one, and needs its pages; delete that first", ErrConflict, dependent)
}

// ErrRetiredSince says that the store must be asked again for a crawl's dependents.
var ErrRetiredSince = errors.New("crawls have retired meanwhile")

// LastRetirement changes whenever crawls retire.
func (s *State) LastRetirement() int64 { return s.stamps[keyRetired].revision }

// checkBase cannot know whose a retired crawl is. Whoever submits must have seen that in the catalog.
func (t *Tx) checkBase(s Submission) error {
	base := s.Spec.DedupAgainst
	if base == "" {
		return nil
	}
	if c := t.crawls[base]; t.isGone(base) || c != nil && c.record.Tenant != s.Tenant {
		return ErrNoBase()
	}
	return nil
}

// checkNoDependents takes the LastRetirement from before the store was found to have none.
func (t *Tx) checkNoDependents(doomed Crawl, asked int64) error {
	t.depend(keyDependents + doomed.Record.Tenant)
	for _, id := range t.dependents[doomed.ID] {
		if !t.IsKept(id) { // The retries for which one is kept have the same base.
			t.depend(keyHead + id)
			t.depend(keyKept + id)
			return ErrHasDependent(id)
		}
	}
	for _, id := range t.schedules.bases[doomed.ID] {
		if id != doomed.Record.Schedule { // for its own, see noteRunDeleted
			t.depend(keyRuns + id)
			return fmt.Errorf("%w: schedule %s deduplicates its runs against this crawl; delete that first", ErrConflict, id)
		}
	}
	if t.crawls[doomed.ID] == nil {
		t.depend(keyRetired)
		if t.LastRetirement() != asked {
			return ErrRetiredSince
		}
	}
	return nil
}
