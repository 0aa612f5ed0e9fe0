package ledger_test

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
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
		abandoned := ledger.WithCall(ctx, ledger.Call{HungUp: func() bool { return true }})
		if l.SetReleased(abandoned, "crawl", true) == nil || l.IsReleased("crawl") {
			t.Error("a change was made for a client that had hung up")
		}

		call, published := ledger.WithCall(ctx, ledger.Call{}), errors.New("published")
		must(0, l.Require(call, func(t *rules.Tx) error { return map[string]error{"public": published}[t.AccessTo("library", "c")] }))
		must(l.CreateCollection(ctx, &wire.CollectionRecord{Tenant: "library", Name: "c", Access: "public"}, ""))
		if _, err := l.Submit(call, "library", spec, ""); !errors.Is(err, published) {
			t.Errorf("a crawl whose collection was published meanwhile: %v", err)
		}
	})
}

func TestAnUploadIsAbandonedOnceItsRepeatHasSucceeded(t *testing.T) {
	withLoneLedger(t, func(t *testing.T, ctx context.Context, l *ledger.Ledger, spec crawl.Spec) {
		spec.Import.From = crawl.FromUpload
		broken, repeat := must(l.Submit(ctx, "library", spec, "key")).ID, must(l.Submit(ctx, "library", spec, "key")).ID
		must(l.CompleteUpload(ctx, "library", repeat, "key", &wire.ImportFile{Size: 1}))
		if ids := l.AbandonedUploads(); len(ids) != 1 || ids[0] != broken {
			t.Errorf("%v are abandoned, and not %s", ids, broken)
		}
	})
}
