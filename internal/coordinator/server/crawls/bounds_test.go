package crawls

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/coordinator/server/owned"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
)

// Here a retry takes 0.4 s on average, because the ledger is slow. It is charged for its time, whatever that went into.
func TestRetriesOfATenantHaveATenthOfACoreAfterTheFirstMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, client := ledger.New(ledger.Config{Log: slog.New(slog.DiscardHandler)}), ledgertest.NewCluster().Client(0)
		client.SetFaults(ledgertest.Faults{Delay: 400 * time.Millisecond})
		go slow.Run(t.Context(), client)
		s, served := New(Config{Ledger: slow, Owned: owned.Finder{Catalog: catalog.Catalog{Ledger: slow}}, Limiters: httpapi.NewLimiters()}), 0
		for start := time.Now(); time.Since(start) < 20*time.Minute; time.Sleep(100 * time.Millisecond) {
			if _, err := s.retryCrawl(t.Context(), httpapi.Caller{Tenant: "a"}, &retryInput{}); errors.Is(err, ledger.ErrNotFound) {
				served++
			}
		}
		if served < 300 || served > 600 {
			t.Errorf("%d retries were served in 20 minutes, want the 450 that take three", served)
		}
	})
}
