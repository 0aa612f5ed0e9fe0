package partition

import (
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

// A walk of all hosts for each failure took a holder's whole CPU among 100,000 dead ones. What
// a failure forgets shows how far it has walked, since every host here may be forgotten.
func TestAFailureLooksAtFewOtherHostsAndTheirNumberStillFalls(t *testing.T) {
	const bound, excess = 2 * maxAnswered, 1000
	h := newHistory(nil, nil)
	for key := range uint64(bound + excess) {
		h.troubles[key] = &wire.Trouble{Recovered: 1}
	}
	h.putTrouble(0, &wire.Trouble{Failures: 1})
	if forgotten := bound + excess - len(h.troubles); forgotten > 100 {
		t.Errorf("one failure went through %d other hosts", forgotten)
	}
	for range excess {
		h.putTrouble(0, &wire.Trouble{Failures: 1})
	}
	if len(h.troubles) != bound || h.troubles[0] == nil {
		t.Errorf("%d hosts are remembered, want %d and among them the failing one", len(h.troubles), bound)
	}
}
