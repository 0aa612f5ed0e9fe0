package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

func copyOf(t *testing.T, original *storetest.Store) *storetest.Store {
	copied := storetest.New()
	for _, o := range original.Objects() {
		if data, err := store.Read(t.Context(), original, o.Name); err == nil { // It may just have been deleted.
			_ = store.Write(t.Context(), copied, o.Name, data) // It has no faults.
		}
	}
	return copied
}

// A restart is that of coordinator a, while b cannot store a mark and c is down.
type restart struct {
	fault  storetest.Fault // of b's store
	own    string          // another --store than before
	theirs string          // when b has restarted: "early" is while a still ran
	copied string          // when the copy was made that a then reaches
	relies bool
}

func TestTheOnlyCoordinatorThatReachesTheStoreReliesOnItAfterARestartUnlessThatMayHaveMoved(t *testing.T) {
	refuses := storetest.Fault{Err: storetest.ErrInjected}
	for name, r := range map[string]restart{
		"refused":                  {fault: refuses, relies: true},
		"hanging":                  {fault: storetest.Fault{Delay: time.Minute, Err: storetest.ErrInjected}, relies: true},
		"it has moved":             {fault: refuses, own: "new", copied: "late"},
		"all were stopped":         {fault: refuses, theirs: "late", copied: "late"},
		"restarted in turn":        {fault: refuses, theirs: "early", relies: true},
		"its name leads to a copy": {fault: refuses, copied: "early"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if err := r.play(t); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestACoordinatorWhoseStoreIsSwappedForAFreshCopyDuringItsRestartDoesNotRelyOnThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		knownbug.Shows(t, "175", restart{fault: storetest.Fault{Err: storetest.ErrInjected}, copied: "late"}.play(t))
	})
}

func (r restart) play(t *testing.T) error {
	net, data, shared, dir := rpctest.New(), ledgertest.NewCluster(), storetest.New(), t.TempDir()
	defer time.Sleep(time.Hour) // for marks that are on their way
	defer net.Close()
	start := func(address string, s store.Store, p pairings) (c *Coordinator, stop func()) {
		c = New(Parts{Address: address, Names: map[string]string{"a": "a", "b": "b", "c": "c"}, Store: s, Network: net.From(address), Log: slog.New(slog.DiscardHandler)})
		c.pairings = p
		c.mayBeOnCopy.Store(address == "a")
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = c.Run(ctx, data.Client(0), func() bool { return false }) })
		return c, func() { cancel(); running.Wait() }
	}
	theirs := shared.View(nil)
	b, stop := start("b", theirs, newPairings("", "old"))
	defer stop()
	b.Register(net.Listen("b"))
	a, stop := start("a", shared, newPairings(dir, "old"))
	verdict := a.compareStoresFor(t.Context(), time.Minute)
	if r.theirs == "early" {
		b.pairings = newPairings("", "old")
	}
	aMinute, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	a.keepPairing(aMinute)
	stores, spec := map[string]*storetest.Store{"": shared, "early": copyOf(t, shared)}, crawl.DefaultSpec()
	spec.Seeds = []string{"http://news.test/"}
	if _, err := a.server.CreateCrawl(t.Context(), server.Caller{Tenant: "library"}, spec, ""); errors.Join(verdict, err) != nil {
		t.Error(verdict, err)
	}
	time.Sleep(time.Minute)
	stop()

	theirs.SetHook(func(storetest.Call) storetest.Fault { return r.fault })
	synctest.Wait()
	if stores["late"] = copyOf(t, shared); r.theirs == "late" {
		b.pairings = newPairings("", "old")
	}
	a, stop = start("a", stores[r.copied], newPairings(dir, cmp.Or(r.own, "old")))
	defer stop()
	_ = a.compareStoresFor(t.Context(), 20*time.Second) // It can have no verdict.
	if err := store.Write(t.Context(), uploads{a.parts.Store, a}, "seeds/list", nil); (err == nil) != r.relies {
		return fmt.Errorf("an upload gave %v", err)
	}
	return nil
}
