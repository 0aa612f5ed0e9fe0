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

func TestALargeTransactionTravelsAlone(t *testing.T) {
	propose := func(key string, bytes int) *proposal {
		return &proposal{ctx: t.Context(), txn: Txn{Then: []Write{{Key: key, Value: make([]byte, bytes)}}}}
	}
	batch, later := new(Lane).gather([]*proposal{propose("a", 1), propose("b", 2*BatchBytes), propose("c", 1)})
	if len(batch) != 2 || len(later) != 1 {
		t.Fatalf("a batch of %d, and %d for later", len(batch), len(later))
	}
	if batch, _ = new(Lane).gather(append(later, propose("d", 1))); len(batch) != 1 || batch[0] != later[0] {
		t.Errorf("the next batch has %d", len(batch))
	}
}

func TestAnyWrongBitOfAValueIsNoticedOrHarmless(t *testing.T) {
	stored := withChecksum("key", []byte("value"))
	for bit := range 8 * len(stored) {
		stored[bit/8] ^= 1 << (bit % 8)
		if value, _, err := CutChecksum([]byte("key"), stored); err == nil && string(value) != "value" {
			t.Errorf("bit %d gives %q", bit, value)
		}
		stored[bit/8] ^= 1 << (bit % 8)
	}
	for _, old := range []string{"", "a value that an older release wrote"} {
		if value, unchecked, err := CutChecksum([]byte("key"), []byte(old)); err != nil || !unchecked || string(value) != old {
			t.Errorf("%q gives %q, %v, %v", old, value, unchecked, err)
		}
	}
}
