package upkeep_test

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestABacklogOfEventsComesBackFromTheStoreInOrderAndLeavesNothingThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Hour)
		log, objects := slog.New(slog.DiscardHandler), storetest.New()
		client, l := ledgertest.NewCluster().Client(0), ledger.New(ledger.Config{Log: log})
		var tasks sync.WaitGroup
		defer func() { cancel(); tasks.Wait(); client.Settle() }()
		tasks.Go(func() { _ = l.Run(ctx, client) })
		term := must(l.Lead(ctx, "leader"))
		cfg := upkeep.Config{Policy: upkeep.DefaultPolicy(), Ledger: l, Term: term, Store: objects, CheckStore: context.Cause, Collect: context.Cause, Log: log}
		tasks.Go(func() { _ = upkeep.New(cfg).Run(ctx) })
		tasks.Go(func() { _ = term.Run(ctx) })
		awaitBatches := func(n int) {
			for len(slices.DeleteFunc(objects.Objects(), func(o store.Object) bool { return !strings.HasPrefix(o.Name, "events/") })) != n {
				if time.Sleep(time.Minute); ctx.Err() != nil {
					t.Fatalf("the store never has %d batches, but %v", n, objects.Objects())
				}
			}
		}

		const events = 2601
		hook, doomed := must(l.CreateWebhook(ctx, ledger.OwnWork, "library", new(wire.Webhook), "")), must(l.CreateWebhook(ctx, ledger.OwnWork, "library", new(wire.Webhook), ""))
		spec := crawl.DefaultSpec()
		spec.Seeds = []string{"http://a.test/"}
		id := must(l.Submit(ctx, "library", spec, "")).ID
		for range events / 2 {
			must(l.Suspend(ctx, ledger.OwnWork, id, ""))
			must(l.Resume(ctx, ledger.OwnWork, id, ""))
		}
		awaitBatches(8) // four, and their twins
		entries, _, err := client.Snapshot(ctx)
		for _, e := range must(entries, err) {
			if batch := new(wire.EventBatch); strings.HasPrefix(e.Key, "backlog/") {
				must(0, proto.Unmarshal(e.Value, batch))
				must(0, objects.Delete(ctx, batch.Ref.Object))
			}
		}

		// Another crawl's event gets past all those of one that is set aside.
		other := must(l.Submit(ctx, "library", spec, "")).ID
		for next := []*wire.Event(nil); len(next) == 0; time.Sleep(time.Second) {
			var err error
			_, next, _, err = term.Events(ctx, doomed.Id, id)
			must(0, cmp.Or(err, ctx.Err()))
		}
		must(0, l.Update(ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error {
			s.Webhooks.Delete(tx, doomed.Tenant, doomed.Id)
			return nil
		}))
		for version := int64(0); version <= events; time.Sleep(time.Second) {
			if pending := must(ledger.Read(ctx, l, ledger.Latest, func(s *rules.State) (ledger.Webhook, error) { return s.Webhooks.Get(hook.Id) })).Pending; pending != events+1-int(version) {
				t.Fatalf("after %d events, %d are pending", version, pending)
			}
			_, next, _, err := term.Events(ctx, hook.Id)
			for _, event := range must(next, err) {
				if version++; event.Version != version && (event.Crawl != other || version <= events) {
					t.Fatalf("event %d came in the place of %d", event.Version, version)
				}
			}
			must(0, term.Update(ctx, func(s *rules.State, tx *rules.Tx) { s.Webhooks.NoteDelivery(tx, hook.Id, next, "") }))
		}
		awaitBatches(0)
	})
}
