package backup_test

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *set) lead() {
	term := must(s.members[0].Lead(s.ctx, "leader"))
	s.tasks.Go(func() { _ = term.Run(s.ctx) })
}

// The store goes away at each moment around a run's time, and the coordinators then lose their disks.
func TestARunThatARestoreUndoesComesBackAsTheSameCrawl(t *testing.T) {
	undone := 0
	for after := -50 * time.Millisecond; after < 600*time.Millisecond; after += 25 * time.Millisecond {
		simulate(t, func(s *set) {
			spec, due := crawl.DefaultSpec(), time.Now().Add(5*time.Second)
			spec.Seeds = []string{"http://news.test/"}
			id := must(s.members[0].CreateSchedule(s.ctx, ledger.OwnWork, "tenant", spec, "", "", &wire.ScheduleRecord{Cron: "@yearly", Timezone: "UTC"}, due)).ID
			run := func() string {
				return must(ledger.Read(s.ctx, s.members[0].Ledger, ledger.Latest, func(state *rules.State) (ledger.Schedule, error) { return state.Schedules.Get(id) })).Runs.Crawl
			}
			s.lead()
			time.Sleep(time.Until(due.Add(after)))
			s.cutStore()
			time.Sleep(2 * time.Minute)
			seen := run()
			s.restart(ledgertest.Disk{})
			s.awaitService()
			if run() != seen {
				undone++
			}
			s.lead()
			time.Sleep(5 * time.Second)
			crawls, _, err := s.members[0].Crawls(s.ctx, ledger.Latest, ledger.Query{Limit: 10})
			if err != nil || len(crawls) != 1 || crawls[0].ID != run() || seen != "" && run() != seen {
				s.Errorf("with an outage from %v: users saw the run %q, and now %q, of %d crawls (%v)", after, seen, run(), len(crawls), err)
			}
		})
	}
	if undone == 0 {
		t.Error("no restore has undone a run")
	}
}

func TestARunThatHasWaitedForTheStoreGetsAnIDOfItsOwnTime(t *testing.T) {
	simulate(t, func(s *set) {
		spec := crawl.DefaultSpec()
		spec.Seeds = []string{"http://news.test/"}
		id := must(s.members[0].CreateSchedule(s.ctx, ledger.OwnWork, "tenant", spec, "", "", &wire.ScheduleRecord{Cron: "@yearly", Timezone: "UTC"}, time.Now().Add(time.Minute))).ID
		s.lead()
		s.cutStore()
		time.Sleep(5 * time.Minute)
		earlier := must(s.members[0].Submit(s.ctx, "tenant", spec, "")).ID
		time.Sleep(time.Second)
		s.mendStore()
		time.Sleep(5 * time.Second)
		if run := must(ledger.Read(s.ctx, s.members[0].Ledger, ledger.Latest, func(state *rules.State) (ledger.Schedule, error) { return state.Schedules.Get(id) })).Runs.Crawl; run <= earlier {
			s.Errorf("the run %q does not sort after %s", run, earlier)
		}
	})
}
