package coordinator

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

func TestTheOnlyCoordinatorThatReachesTheStoreReliesOnItAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, data, shared := rpctest.New(), ledgertest.NewCluster(), storetest.New()
		defer time.Sleep(time.Hour) // for marks that are on their way
		defer net.Close()
		start := func(address string, s store.Store) (c *Coordinator, stop func()) {
			c = New(Parts{Address: address, Names: map[string]string{"a": "a", "b": "b", "c": "c"}, Store: s, Network: net.From(address), Log: slog.New(slog.DiscardHandler)})
			c.mayBeOnCopy.Store(address == "a")
			ctx, cancel := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { _ = c.Run(ctx, data.Client(0), func() bool { return false }) })
			return c, func() { cancel(); running.Wait() }
		}
		startAndUpload := func(name string) error {
			a, stop := start("a", shared)
			defer stop()
			_ = a.compareStoresFor(t.Context(), time.Minute) // The upload shows its verdict.
			return store.Write(t.Context(), uploads{a.parts.Store, a}, name, nil)
		}
		theirs := shared.View(nil)
		b, stop := start("b", theirs)
		defer stop()
		b.Register(net.Listen("b"))
		if err := startAndUpload("seeds/before"); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		theirs.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected} })
		knownbug.Shows(t, "175", startAndUpload("seeds/after"))
	})
}
