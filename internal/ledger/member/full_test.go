package member_test

import "testing"

// An older release gave etcd a quota, and etcd keeps in its database that it was reached.
func TestALedgerThatWasOnceFullTakesWritesAgain(t *testing.T) {
	cfg := inProcess(t, 1)[0]
	m := startAll(t, cfg)[0]
	if err := m.RaiseAlarm(t.Context()); err != nil {
		t.Fatal(err)
	}
	m.Close()
	if _, err := startAll(t, cfg)[0].Client().Put(t.Context(), "k", "v"); err != nil {
		t.Error(err)
	}
}
