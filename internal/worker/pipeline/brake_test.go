package pipeline

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/worker/bulkhead"
)

func TestHeavyTenantsRequestsWaitOnlyForACrawlWhoseDemandIsMet(t *testing.T) {
	for demand, waits := range map[float64]bool{1: true, 100: false} {
		withRig(t, ample(t), html(""), func(t *testing.T, r *rig) {
			r.Brake = bulkhead.NewBrake(1, nil)
			of := func(tenant string) *testCrawl {
				return r.crawl(tenant, func(_ *crawl.Spec, o *Options) { o.Tenant = tenant })
			}
			heavy, light := of("heavy"), of("light")
			r.Slots.NoteDemands([]*wire.Demand{{Crawl: "light", Slots: demand}})
			r.Slots.Apply(&wire.Grants{Grants: []*wire.Grant{{Crawl: "light", Weight: 1, Slots: 2, Rate: 2}, {Crawl: "heavy", Weight: 1, Slots: 6, Rate: 6}}})
			light.visit(t.Context(), 100*time.Millisecond, "/light")
			light.finish()
			heavy.Meter().Charge(10 * time.Second)
			r.Brake.Review(bulkhead.Reading{Period: 10 * time.Second, Load: 1, Late: time.Second})

			heavy.Meter().Charge(time.Second)
			if limit := heavy.Limit(); limit == crawl.ByCPU != waits {
				t.Errorf("beside a demand of %v, its limit is %q", demand, limit)
			}
			began := time.Now()
			heavy.visit(t.Context(), 0, "/heavy")
			for !heavy.Idle() {
				time.Sleep(time.Millisecond)
			}
			if took := time.Since(began); took > 1100*time.Millisecond != waits { // The site takes a second.
				t.Errorf("beside a demand of %v, its request took %v", demand, took)
			}
		})
	}
}
