package rules_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

func TestTheJuryTakesRacksInTurnAndTheFormerOneOutlastsItsRides(t *testing.T) {
	b := newBook(t, 10)
	record, err := proto.Marshal(&wire.BackupRecord{Open: true})
	b.check(err)
	b.write(kv.Txn{Then: []kv.Write{{Key: rules.BackupKey, Value: record}}})
	join := func(names ...string) {
		for _, name := range names {
			request := &wire.RenewRequest{Lease: &wire.Lease{Id: name, Name: name, Address: name, Rack: name[:1], Slots: 8, Juror: name != "cell"}, First: true}
			b.do(func(s *rules.State, t *rules.Tx) {
				_, err := s.Workers.Renew(t, request)
				b.check(err)
			})
			if named := b.Workers.RenewReply(request, false, b.env.Now).Jury; named != nil {
				t.Errorf("the store has nothing, and yet %s hears of the jury %v", name, named)
			}
		}
	}
	after := func(d time.Duration, want string) {
		t.Helper()
		b.env.Now = b.env.Now.Add(d)
		b.do(func(s *rules.State, t *rules.Tx) { s.Workers.KeepJury(t) })
		if got := fmt.Sprint(b.Workers.Juries()); got != want {
			t.Errorf("the juries are %s, want %s", got, want)
		}
	}
	join("a1", "cell")
	after(0, "[]")
	join("a2")
	after(0, "[[a1 a2]]")
	join("a3", "a4", "a5", "a6", "a7", "a8", "b1", "b2", "b3")
	after(0, "[[a1 a2 a3 a4 a5 b1 b2 b3] [a1 a2]]")
	join("d1")
	after(timing.RideFor-1, "[[a1 a2 a3 a4 a5 b1 b2 b3] [a1 a2]]")
	after(1, "[[a1 a2 a3 a4 b1 b2 b3 d1] [a1 a2 a3 a4 a5 b1 b2 b3]]")
	after(timing.RideFor, "[[a1 a2 a3 a4 b1 b2 b3 d1]]")
}
