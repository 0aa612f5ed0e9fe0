package ledger_test

import (
	"context"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// afterJump returns whether a schedule that is due only by the leader's clock has been run, or could be pruned.
func (c *cluster) afterJump() (acted func() bool) {
	l := c.ledgers[0]
	time.Sleep(time.Second)
	l.SetClockStep(24 * time.Hour)
	id := must(l.CreateSchedule(c.ctx, ledger.OwnWork, "library", newSpec(), "", "", &wire.ScheduleRecord{Cron: "@daily", Timezone: "UTC", KeepDays: 1}, time.Now())).ID
	return func() bool {
		return must(ledger.Read(c.ctx, l, ledger.Latest, func(s *rules.State) (ledger.Schedule, error) { return s.Schedules.Get(id) })).Runs.Crawl != "" || len(l.PruningSchedules()) > 0
	}
}

func TestNoRunIsMadeOrPrunedWhileTheLeadersClockHasJumpedAhead(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		acted := c.afterJump()
		if time.Sleep(9 * time.Minute); acted() {
			t.Error("the clock is believed")
		}
		c.ledgers[0].SetClockStep(0)
		if time.Sleep(time.Second); !acted() {
			t.Error("schedules still wait")
		}
	})
}

func TestRunsGoByATimeThatMostClocksHaveReached(t *testing.T) {
	behind := func(by time.Duration) ledger.AskClock {
		return func(context.Context) time.Time { return time.Now().Add(-by).Round(0) }
	}
	silent := func(context.Context) time.Time { return time.Time{} }
	for name, test := range map[string]struct {
		others []ledger.AskClock
		wait   time.Duration
	}{
		"all agree":                      {[]ledger.AskClock{behind(0), behind(time.Second)}, 0},
		"the leader's is ahead":          {[]ledger.AskClock{behind(20 * time.Minute), behind(20 * time.Minute)}, 20 * time.Minute},
		"it is ahead, and one is silent": {[]ledger.AskClock{behind(20 * time.Minute), silent}, 20 * time.Minute},
		"another's is behind":            {[]ledger.AskClock{behind(20 * time.Minute), behind(0)}, 0},
		"the others' are ahead":          {[]ledger.AskClock{behind(-time.Hour), behind(-time.Hour)}, 0},
	} {
		simulate(t, options{clocks: test.others}, func(c *cluster) {
			l := c.ledgers[0]
			id := must(l.CreateSchedule(c.ctx, ledger.OwnWork, "library", newSpec(), "", "", &wire.ScheduleRecord{Cron: "@daily", Timezone: "UTC"}, time.Now().Add(time.Minute))).ID
			if time.Sleep(test.wait + 55*time.Second); must(ledger.Read(c.ctx, l, ledger.Latest, func(s *rules.State) (ledger.Schedule, error) { return s.Schedules.Get(id) })).Runs.Crawl != "" {
				t.Errorf("%s: the run is early", name)
			}
			if time.Sleep(7 * time.Second); must(ledger.Read(c.ctx, l, ledger.Latest, func(s *rules.State) (ledger.Schedule, error) { return s.Schedules.Get(id) })).Runs.Crawl == "" {
				t.Errorf("%s: the run is late", name)
			}
			if lead := time.Since(l.AgreedTime()); (lead - test.wait).Abs() > 3*time.Second {
				t.Errorf("%s: pruning goes by a time that is %v earlier", name, lead)
			}
		})
	}
}

func TestAClockThatWasNeverComparedCountsOnlyAfterAnOverride(t *testing.T) {
	silent := func(context.Context) time.Time { return time.Time{} }
	for _, overridden := range []bool{false, true} {
		simulate(t, options{clocks: []ledger.AskClock{silent, silent}, overridden: overridden}, func(c *cluster) {
			l := c.ledgers[0]
			id := must(l.CreateSchedule(c.ctx, ledger.OwnWork, "library", newSpec(), "", "", &wire.ScheduleRecord{Cron: "@daily", Timezone: "UTC"}, time.Now())).ID
			if time.Sleep(time.Minute); (must(ledger.Read(c.ctx, l, ledger.Latest, func(s *rules.State) (ledger.Schedule, error) { return s.Schedules.Get(id) })).Runs.Crawl != "") != overridden {
				t.Errorf("overridden: %t, but the run says otherwise", overridden)
			}
		})
	}
}
