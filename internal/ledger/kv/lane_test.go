package kv

import "testing"

// Deleting a crawl and submitting one that rests on it each read what the other writes.
func TestABatchHasTheEffectOfSomeOrder(t *testing.T) {
	propose := func(reads, writes string) *proposal {
		return &proposal{ctx: t.Context(), txn: Txn{If: []Condition{{Key: reads}}, Then: []Write{{Key: writes}}}}
	}
	for name, c := range map[string]struct {
		proposals []*proposal
		later     int
	}{
		"two that exclude each other": {[]*proposal{propose("a", "b"), propose("b", "a")}, 1},
		"a ring of three":             {[]*proposal{propose("a", "b"), propose("b", "c"), propose("c", "a")}, 1},
		"a reader after a writer":     {[]*proposal{propose("a", "b"), propose("b", "c")}, 0},
		"a writer after a reader":     {[]*proposal{propose("b", "c"), propose("a", "b")}, 0},
		"two writers":                 {[]*proposal{propose("a", "c"), propose("b", "c")}, 1},
	} {
		if _, later := new(Lane).gather(c.proposals); len(later) != c.later {
			t.Errorf("%s: %d are left for later, want %d", name, len(later), c.later)
		}
	}
}
