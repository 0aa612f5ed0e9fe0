package ledger_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func withLoneLedger(t *testing.T, test func(*testing.T, context.Context, *ledger.Ledger, crawl.Spec)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		client, l := ledgertest.NewCluster().Client(0), ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		var tasks sync.WaitGroup
		defer func() { cancel(); tasks.Wait(); client.Settle() }()
		tasks.Go(func() { _ = l.Run(ctx, client) })
		spec := crawl.DefaultSpec()
		spec.Seeds = []string{"http://a.test/"}
		test(t, ctx, l, spec)
	})
}

func TestAChangeIsMadeOnlyWhileItsClientWaitsAndItsTermsHold(t *testing.T) {
	withLoneLedger(t, func(t *testing.T, ctx context.Context, l *ledger.Ledger, spec crawl.Spec) {
		abandoned := ledger.NewCall(ledger.Request{HungUp: func() bool { return true }})
		if l.Update(ctx, abandoned, func(s *rules.State, tx *rules.Tx) error {
			s.Accounts.SetReleased(tx, "crawl", true)
			return nil
		}) == nil || ledger.Ask(l, (*rules.Accounts).IsReleased, "crawl") {
			t.Error("a change was made for a client that had hung up")
		}

		call, published := ledger.NewCall(ledger.Request{}), errors.New("published")
		must(0, l.Require(ctx, ledger.Latest, call, func(s *rules.State, t *rules.Tx) error {
			return map[string]error{"public": published}[s.Collections.AccessTo(t, "library", "c")]
		}))
		must(l.CreateCollection(ctx, ledger.OwnWork, &wire.CollectionRecord{Tenant: "library", Name: "c", Access: "public"}, ""))
		if _, err := l.SubmitListed(ctx, ledger.Latest, call, "library", "library", spec, "", ""); !errors.Is(err, published) {
			t.Errorf("a crawl whose collection was published meanwhile: %v", err)
		}
	})
}

func TestAnUploadIsAbandonedOnceItsRepeatHasSucceeded(t *testing.T) {
	withLoneLedger(t, func(t *testing.T, ctx context.Context, l *ledger.Ledger, spec crawl.Spec) {
		spec.Import.From = crawl.FromUpload
		broken, repeat := must(l.Submit(ctx, "library", spec, "key")).ID, must(l.Submit(ctx, "library", spec, "key")).ID
		must(l.CompleteUpload(ctx, ledger.OwnWork, "library", repeat, "key", &wire.ImportFile{Size: 1}))
		if ids := ledger.Ask(l, (*rules.Crawls).AbandonedUploads, time.Now()); len(ids) != 1 || ids[0] != broken {
			t.Errorf("%v are abandoned, and not %s", ids, broken)
		}
	})
}

func TestARunThatAWrongClockHasPutFarAheadIsBroughtBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		client, l := ledgertest.NewCluster().Client(0), ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		var tasks sync.WaitGroup
		defer func() { cancel(); tasks.Wait(); client.Settle() }()
		tasks.Go(func() { _ = l.Run(ctx, client) })
		spec, first := crawl.DefaultSpec(), time.Now().Truncate(time.Hour).Add(time.Hour)
		spec.Seeds = []string{"http://a.test/"}
		id := must(l.CreateSchedule(ctx, ledger.OwnWork, "library", spec, "", "", &wire.ScheduleRecord{Cron: "0 * * * *", Timezone: "UTC"}, first)).ID
		afterJump := must(proto.Marshal(&wire.ScheduleRuns{LastDue: first.UnixNano(), Due: first.AddDate(1, 0, 0).UnixNano()}))
		_, _, err := client.Apply(ctx, []kv.Txn{{Then: []kv.Write{{Key: "runs/" + id, Value: afterJump}}}})
		term := must(l.Lead(must(ctx, err), "leader"))
		tasks.Go(func() { _ = term.Run(ctx) })
		time.Sleep(2 * time.Minute)
		if due := time.Unix(0, must(ledger.Read(ctx, l, ledger.Latest, func(s *rules.State) (ledger.Schedule, error) { return s.Schedules.Get(id) })).Next()); !due.Equal(first.Add(time.Hour)) {
			t.Errorf("after the run of %v, the next is due at %v", first, due)
		}
	})
}

func TestAReadOnlyCallChangesNothing(t *testing.T) {
	withLoneLedger(t, func(t *testing.T, ctx context.Context, l *ledger.Ledger, spec crawl.Spec) {
		for _, call := range []*ledger.Call{ledger.ReadOnly()} {
			if l.Update(ctx, call, func(s *rules.State, tx *rules.Tx) error {
				s.Accounts.SetReleased(tx, "crawl", true)
				return nil
			}) == nil || ledger.Ask(l, (*rules.Accounts).IsReleased, "crawl") {
				t.Error("a change was made")
			}
			if _, err := l.SubmitListed(ctx, ledger.Latest, call, "library", "library", spec, "", ""); err == nil {
				t.Error("a crawl was submitted")
			}
		}
	})
}
