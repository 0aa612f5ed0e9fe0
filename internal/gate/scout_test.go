package gate

import (
	"fmt"
	"testing"
	"time"
)

// scoutingRig returns a large table that has looked up a host, and has no URLs.
func scoutingRig() (*rig, *Table) {
	r := newRig()
	table := r.open("c", Policy{1, 2, second})
	table.AllowScouts()
	for i := range smallTable + 1 {
		table.RetryAfter(r.now, fmt.Sprint("resting", i), r.now.Add(time.Hour))
	}
	table.Located(r.now, "resting0", "192.0.2.9")
	r.sync()
	return r, table
}

// scout wants a new host, and returns its first turn.
func (r *rig) scout(t *testing.T, table *Table, host string) *Turn {
	t.Helper()
	table.Want(r.now, host, 5, 0)
	turn := r.next(table)
	if turn == nil || turn.Host != host || !turn.Scout || !turn.Locate {
		t.Fatalf("got the turn %+v, want a scout at %s", turn, host)
	}
	if other := r.next(table); other != nil {
		t.Fatalf("got the turn %+v beside the scout", other)
	}
	return turn
}

func TestGateNeverHearsOfAHostThatItsScoutFindsDead(t *testing.T) {
	r, table := scoutingRig()
	turn := r.scout(t, table, "dead.test")
	table.Want(r.now, "dead.test", 0, 0)
	table.End(r.now, turn, time.Time{})
	r.now = r.now.Add(linger)
	r.agent.Tick(r.now)
	request := r.agent.Request(r.now, r.gate.epoch)
	r.agent.Deliver(r.now, r.gate.Handle(r.now, request))
	if len(request.Tables) > 0 || table.entries["dead.test"] != nil {
		t.Errorf("the agent reports %v, and keeps %v", request.Tables, table.entries["dead.test"])
	}
}

func TestScoutedHostNeedsOneReportAndHasNoTurnBefore(t *testing.T) {
	for _, address := range []string{"192.0.2.1", ""} {
		r, table := scoutingRig()
		turn := r.scout(t, table, "new.test")
		if address != "" {
			table.Located(r.now, "new.test", address)
		}
		table.End(r.now, turn, time.Time{})
		if turn := r.next(table); turn != nil {
			t.Fatalf("at %q: got the turn %+v without the gate", address, turn)
		}
		r.call()
		if turn := r.next(table); turn == nil || turn.Scout || turn.Locate != (address == "") {
			t.Errorf("at %q: got the turn %+v after one call", address, turn)
		}
	}
}

func TestClaimThatIsLeftUnusedEndsAtOnce(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, 0})
	r.want(table, 2, 1)
	r.sync()
	used := r.next(table)
	r.finish(table, used, 10*ms)
	r.want(table, 2, 0)
	for _, e := range table.sorted() {
		table.Leave(r.now, e.host)
	}
	r.sync()
	if len(r.gate.hosts) != 1 || r.gate.hosts[used.Host] == nil {
		t.Errorf("the gate keeps %v, want only %s", r.gate.hosts, used.Host)
	}
}
