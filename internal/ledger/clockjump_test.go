package ledger_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

// afterJump returns whether a schedule that is due only by the leader's clock has been run, or could be pruned.
func (c *cluster) afterJump() (acted func() bool) {
	l := c.ledgers[0]
	time.Sleep(time.Second)
	l.SetClockStep(24 * time.Hour)
	id := must(l.CreateSchedule(c.ctx, "library", newSpec(), "", "", &wire.ScheduleRecord{Cron: "@daily", Timezone: "UTC", KeepDays: 1}, time.Now())).ID
	return func() bool { return must(l.Schedule(c.ctx, id)).Runs.Crawl != "" || len(l.PruningSchedules()) > 0 }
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

// It may as well be a correction, after which schedules must go on.
func TestAClockThatStaysAheadMakesNoRunEarly(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		acted := c.afterJump()
		var breach error
		if time.Sleep(11 * time.Minute); acted() {
			breach = errors.New("the clock is believed after ten minutes")
		}
		knownbug.Shows(t, "119", breach)
	})
}
