package rules

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestTheDeletionOfARetiredCrawlHoldsUpOnlyItsTenant(t *testing.T) {
	s := NewState(Config{})
	txn, err := s.Decide(Env{}, func(s *State, tx *Tx) error {
		s.Catalog.erase(tx, "retired", &wire.KeptCrawl{Tenant: "library"})
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	var tenants []string
	for _, w := range txn.Then {
		if altered := s.alteredBy(w, "library"); len(altered.Subjects) > 0 {
			tenants = append(tenants, altered.Tenant)
		}
	}
	if !slices.Equal(slices.Compact(tenants), []string{"library"}) {
		t.Errorf("the notes are for the tenants %q, where an empty name stands for all", tenants)
	}
}
