package crawls

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A worker also stops by itself once its news is old, which hides this wait from the fault tests.
func TestAChangeWaitsOutAHolderThatCannotBeAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		knowsNoHolder := ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)})
		go knowsNoHolder.Run(t.Context(), ledgertest.NewCluster().Client(0))
		synctest.Wait()
		for token, want := range map[int64]time.Duration{0: 0, 1: timing.AwaitHolderFor} {
			change := New(Config{Ledger: knowsNoHolder}).awaitingHolder(func(context.Context, *ledger.Call, string, string) (c ledger.Crawl, _ error) {
				c.Record, c.Head = &wire.CrawlRecord{}, &wire.Head{Token: token}
				return c, nil
			})
			began := time.Now()
			if _, err := change(t.Context(), ledger.OwnWork, "c", ""); err != nil || time.Since(began) != want {
				t.Errorf("under token %d the answer took %v, want %v: %v", token, time.Since(began), want, err)
			}
		}
	})
}
