package session

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

func TestALeaseThatARestoreBringsBackGivesUpItsHosts(t *testing.T) {
	for _, lapsed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := &rig{network: rpctest.New()}
			defer r.network.Close()
			client, err := NewClient(r.network.From("w"), []string{"c:1"}, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			r.Session = New(t.Context(), client, Config{Name: "w", OutOfTouch: inTouch})
			renew := func(epoch int64) {
				r.extend(renewal{sent: time.Now(), ttl: ttl, reply: &wire.RenewReply{TtlMs: ttl.Milliseconds(), Epoch: epoch, LeaderEpoch: epoch}}, r)
			}
			renew(1)
			table, g := r.Agent().Open("c", 1, gate.Policy{Weight: 1, Connections: 1}, func() {}), gate.New(time.Now(), 1, []string{r.Lease()}, time.Time{})
			table.Want(time.Now(), "a", 9, 0)
			for !r.Agent().Settled() || g.HasOrders(r.Lease()) {
				r.Agent().Deliver(time.Now(), g.Handle(time.Now(), r.Agent().Request(time.Now(), 1)))
			}
			if lapsed {
				r.permit.Revoke()
			}
			renew(2)
			if turn, _ := table.Next(time.Now()); (turn == nil) != lapsed {
				t.Errorf("the lease had lapsed: %v; it has kept its host: %v", lapsed, turn != nil)
			}
		})
	}
}
