package gate

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const pacedHost = "paced.test"

// countTurns lets the tables make requests that take no time, and tells each table's answer of them.
func (r *rig) countTurns(d time.Duration, answer func(*Table), tables ...*Table) []int {
	counts := make([]int, len(tables))
	for until := r.now.Add(d); r.now.Before(until); r.pass(5 * ms) {
		for i, t := range tables {
			t.Want(r.now, pacedHost, 1000, 0)
			if turn := r.next(t); turn != nil {
				counts[i]++
				answer(t)
				t.End(r.now, turn, r.now)
			}
		}
	}
	return counts
}

func TestOneTenantsRefusalsSlowOnlyItsOwnCrawl(t *testing.T) {
	r := newRig()
	refused, other := r.open("refused", Policy{1, 1, 100 * ms}), r.open("other", Policy{1, 1, 100 * ms})
	refused.SetOwner(&wire.Owner{Tenant: "a"})
	other.SetOwner(&wire.Owner{Tenant: "b"})
	counts := r.countTurns(time.Minute, func(t *Table) {
		if t == refused {
			t.Refused(r.now, pacedHost, 1)
		}
	}, refused, other)
	if counts[0] > 20 || counts[1] < 550 {
		t.Errorf("of the host's 600 turns they had %v", counts)
	}
}

func TestAGapOutlastsItsClaimAndShrinksWhilePagesAreServed(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 4, 0})
	table.RestoreGap(r.now, pacedHost, 2*second)
	r.pass(time.Minute)
	if n := r.countTurns(20*second, func(*Table) {}, table)[0]; n != 10 {
		t.Errorf("%d turns in ten gaps", n)
	}
	r.countTurns(4*time.Minute, func(t *Table) { t.Served(r.now, pacedHost, 1) }, table)
	if gap := table.Served(r.now, pacedHost, 1); gap > 200*ms {
		t.Errorf("the gap is still %v", gap)
	}
}

func TestARunOfForbiddenAnswersSlowsACrawlUntilAPageIsServed(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, 20 * ms})
	forbid := func(t *Table) { t.Forbidden(r.now, pacedHost) }
	if n := r.countTurns(15*second, forbid, table)[0]; n > 12 {
		t.Errorf("%d requests in the first 15 s of a ban", n)
	}
	if n := r.countTurns(2*time.Minute, forbid, table)[0]; n < 100 || n > 400 {
		t.Errorf("%d requests in two minutes of pages that stay forbidden", n)
	}
	if n := r.countTurns(10*second, func(t *Table) { t.Served(r.now, pacedHost, 1) }, table)[0]; n < 450 {
		t.Errorf("%d requests in the 10 s after it", n)
	}
}
