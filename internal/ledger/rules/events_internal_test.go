package rules

import (
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

// Every coordinator applies a delivery under the ledger's lock, so its cost must not grow with a tenant's backlog.
func TestADeliveryMovesNoOtherWaitingEvent(t *testing.T) {
	s, hooks := NewState(Config{}).Webhooks, []string{"a", "b"}
	for at := range int64(100) {
		s.setEvent(timeKey(at, ""), &wire.Event{Tenant: "t", Waiting: hooks})
	}
	places := func() [2]*string { return [...]*string{&s.waiting["b"][99], &s.owed["t"][99]} }
	before := places()
	for at := range int64(100) {
		s.setEvent(timeKey(at, ""), &wire.Event{Tenant: "t", Waiting: hooks[1:]})
		if places() != before {
			t.Fatalf("delivery %d has moved the last event", at)
		}
	}
	if len(s.waiting["a"]) != 0 {
		t.Errorf("%d events still wait", len(s.waiting["a"]))
	}
}
