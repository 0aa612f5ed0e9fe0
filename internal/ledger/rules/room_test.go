package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestTheFirstWorkerToReturnTakesOnlyWhatItHasRoomFor(t *testing.T) {
	const crawls, room = 300, 128
	b := newBook(t, 0)
	for i := range 3 {
		b.do(b.renewal(fmt.Sprint("old", i)))
	}
	for range crawls {
		b.submit("tenant")
	}
	began := b.env.Now
	b.env.Now = began.Add(time.Minute)
	b.do(func(s *rules.State, t *rules.Tx) { s.Workers.ExpireLeases(t, began, b.env.Now, nil) })
	wantWaiting := func(when string, want int) {
		if b.adoptOrphans(); len(b.Workers.Orphans()) != want {
			t.Errorf("%d crawls wait %s, want %d", len(b.Workers.Orphans()), when, want)
		}
	}
	b.do(b.renewal("first"))
	wantWaiting("while others may be about to join", crawls-room)
	changed := b.Workers.OrphansChanged()
	b.env.Now = b.env.Now.Add(10 * time.Second)
	b.do(b.renewal("first"))
	if !wait.Closed(changed) {
		t.Error("the leader is not told that the worker has more room")
	}
	wantWaiting("when none has", crawls-2*room)
	b.do(b.renewal("second"))
	wantWaiting("beside two workers", 0)
}

func TestNoCrawlIsAdmittedThatNoWorkerHasTheMemoryFor(t *testing.T) {
	b := newBook(t, 1000)
	b.do(func(s *rules.State, t *rules.Tx) {
		_, err := s.Workers.Renew(t, &wire.RenewRequest{Lease: &wire.Lease{Id: "a", Name: "a", Slots: 8, MaxCrawls: 80}, First: true})
		b.check(err)
	})
	for range 130 {
		b.submit("tenant")
	}
	if orphans := len(b.Workers.Orphans()); orphans > 0 {
		t.Errorf("%d crawls run without a worker", orphans)
	}
}
