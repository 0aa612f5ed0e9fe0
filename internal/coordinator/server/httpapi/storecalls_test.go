package httpapi

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestReadsOfEndedCrawlsArePacedForEachTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		paced := NewLimiters().Pace(storetest.New())
		timeFor := func(tenant string, reads int) time.Duration {
			ctx, began := context.WithValue(t.Context(), admissionKey{}, admission{caller: Caller{Tenant: tenant}}), time.Now()
			for range reads {
				_, _ = paced.Get(ctx, "ended/nothing", 0, -1)
			}
			return time.Since(began)
		}
		if flood, neighbour := timeFor("flood", 60_000), timeFor("neighbour", 10_000); flood < 4*time.Second || neighbour > 0 {
			t.Errorf("60,000 reads took %v, and then another tenant's 10,000 took %v", flood, neighbour)
		}
	})
}
