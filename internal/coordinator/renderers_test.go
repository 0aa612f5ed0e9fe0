package coordinator_test

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

func TestOnlyTheOperatorMakesAClusterForgetItsRenderersAndOnlyUntilOneComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv, objects := ledgertest.NewCluster(), storetest.New()
		for i, life := range []struct{ forget, announced, has bool }{
			{false, false, false}, {false, true, true}, {false, false, true}, {true, false, false}, {false, false, false}, {true, true, true},
		} {
			ctx, stop := context.WithCancel(t.Context())
			network, client := rpctest.New(), kv.Client(0)
			node := coordinator.New(coordinator.Parts{
				Address: "only", Store: objects, Network: network.From("only"), Secret: secret, ForgetRenderers: life.forget, Log: slog.New(slog.DiscardHandler),
			})
			node.Register(network.Listen("only"))
			var running sync.WaitGroup
			running.Go(func() { _ = node.Run(ctx, client, func() bool { return true }) })
			time.Sleep(5 * time.Second)
			conn := network.From("workers").Conn("only")
			if life.announced {
				must(rpc.NewLeaderClient(conn).Announce(ctx, &wire.RendererReport{Name: "r"}))
				early := &wire.Lease{Id: string(rune('A' + i)), Name: "early", Slots: 8}
				must(rpc.NewLedgerClient(conn).Renew(ctx, &wire.RenewRequest{Lease: early, First: true}))
				if grants := must(rpc.NewLeaderClient(conn).Report(ctx, &wire.Usage{Lease: early.Id})); !grants.HasRenderers {
					t.Errorf("in life %d, workers are not told at once", i)
				}
			}
			time.Sleep(5 * time.Minute)
			lease := &wire.Lease{Id: string(rune('a' + i)), Name: "w", Slots: 8}
			must(rpc.NewLedgerClient(conn).Renew(ctx, &wire.RenewRequest{Lease: lease, First: true}))
			if grants := must(rpc.NewLeaderClient(conn).Report(ctx, &wire.Usage{Lease: lease.Id})); grants.HasRenderers != life.has {
				t.Errorf("in life %d, %+v: workers are told otherwise", i, life)
			}
			stop()
			running.Wait()
			client.Settle()
			network.Close()
		}
	})
}

func TestAnOrderToForgetRenderersIsNotKeptUntilItsCoordinatorLeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kv, objects, network := ledgertest.NewCluster(), storetest.New(), rpctest.New()
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		var leading atomic.Value
		leading.Store("first")
		for _, name := range []string{"first", "second"} {
			node := coordinator.New(coordinator.Parts{
				Address: name, Store: objects, Network: network.From(name), Secret: secret, ForgetRenderers: true, Log: slog.New(slog.DiscardHandler),
			})
			node.Register(network.Listen(name))
			client := kv.Client(0)
			running.Go(func() { _ = node.Run(ctx, client, func() bool { return leading.Load() == name }); client.Settle() })
		}
		time.Sleep(5 * time.Second)
		must(rpc.NewLeaderClient(network.From("renderer").Conn("first")).Announce(ctx, &wire.RendererReport{Name: "r"}))
		time.Sleep(time.Minute)
		leading.Store("second")
		time.Sleep(time.Minute)
		conn, lease := network.From("worker").Conn("second"), &wire.Lease{Id: "a", Name: "w", Slots: 8}
		must(rpc.NewLedgerClient(conn).Renew(ctx, &wire.RenewRequest{Lease: lease, First: true}))
		if !must(rpc.NewLeaderClient(conn).Report(ctx, &wire.Usage{Lease: lease.Id})).HasRenderers {
			t.Error("the new leader has forgotten the renderer")
		}
		stop()
		running.Wait()
		network.Close()
	})
}
