package gate

import (
	"testing"
	"time"
)

// restingAt has a table make one request to a host and want another. It returns what the table has announced last.
func (r *rig) restingAt(table *Table, host string) *time.Time {
	announced := new(time.Time)
	table.Announce(func(_ string, next Announcement) { *announced = next.At })
	table.Want(r.now, host, 2, 0)
	r.sync()
	r.finish(table, r.next(table), 10*ms)
	return announced
}

func TestATableAnnouncesItsNextTurnAtAHost(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, second})
	announced := r.restingAt(table, "a")
	want := func(why string, at time.Time) {
		t.Helper()
		if !announced.Equal(at) {
			t.Errorf("%s it has announced %v, want %v", why, announced, at)
		}
	}
	want("after a request", r.now.Add(second))
	table.RetryAfter(r.now, "a", r.now.Add(time.Minute))
	want("after a Retry-After", r.now.Add(time.Minute))
	table.Want(r.now, "a", 0, 0)
	want("without URLs", time.Time{})
}

func TestATableThatLeavesItsTurnsWaitingAnnouncesNone(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, second})
	announced := r.restingAt(table, "a")
	table.Want(r.now, "b", 1, 0)
	r.sync()
	r.pass(2 * behindAfter)
	if table.Want(r.now, "a", 2, 0); !announced.IsZero() {
		t.Errorf("it has announced %v", announced)
	}
}
