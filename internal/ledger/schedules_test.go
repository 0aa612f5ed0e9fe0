package ledger_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestSchedulesThatAreAlwaysDueArePacedAndDelayNoOtherTenant(t *testing.T) {
	long.AndWithRace(t)
	simulate(t, options{}, func(c *cluster) {
		schedule := func(tenant string) string {
			return must(c.ledgers[0].CreateSchedule(c.ctx, ledger.OwnWork, tenant, newSpec(), "", "", &wire.ScheduleRecord{Cron: "* * * * *", Timezone: "UTC"}, time.Now())).ID
		}
		must(c.ledgers[0].CreateTenant(c.ctx, "busy", &wire.TenantLimits{MaxRunning: new(int64(1)), MaxQueued: new(int64(1))}))
		must(c.ledgers[0].CreateTenant(c.ctx, "neighbour", nil))
		var making sync.WaitGroup
		for range 50 {
			making.Go(func() {
				for range 100 {
					schedule("busy")
				}
			})
		}
		making.Wait()
		time.Sleep(6 * time.Minute) // for what it had saved up

		var runs atomic.Int64
		c.kv.Observe(func(_ uint64, changes []kv.Entry) {
			for _, change := range changes {
				if strings.HasPrefix(change.Key, "runs/") {
					runs.Add(1)
				}
			}
		})
		time.Sleep(time.Minute)
		if got := runs.Load(); got < 1400 || got > 1600 {
			t.Errorf("%d of 5,000 schedules were tried in a minute, want 25 a second", got)
		}
		id := schedule("neighbour")
		time.Sleep(time.Second)
		if got := must(ledger.Read(c.ctx, c.ledgers[0], ledger.Latest, func(s *rules.State) (ledger.Schedule, error) { return s.Schedules.Get(id) })).Runs; got.Outcome != "made" {
			t.Errorf("the neighbour's run: %v", got)
		}
	})
}
