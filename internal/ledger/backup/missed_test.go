package backup_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// These tests are about crawls whose backed-up head a coordinator has missed.

func storeIsAway(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected} }

func storeIsFull(call storetest.Call) (fault storetest.Fault) {
	if call.Op == storetest.Put {
		fault.Err = store.ErrFull
	}
	return fault
}

// storeRefuses fails the uploads of one kind of the ledger's objects.
func storeRefuses(kind string) storetest.Hook {
	return func(call storetest.Call) (fault storetest.Fault) {
		if call.Op == storetest.Put && strings.Contains(call.Name, kind) {
			fault.Err = storetest.ErrInjected
		}
		return fault
	}
}

func (s *set) allowOneToRun() {
	must(s.members[0].CreateTenant(s.ctx, "tenant", &wire.TenantLimits{MaxRunning: new(int64(1))}))
}

func (s *set) restartAllWith(faults storetest.Hook) {
	for _, m := range s.members {
		m.kill()
	}
	s.bootstrapWith(s.kv.Disk(), faults)
	s.awaitService()
}

func (s *set) restartOneWith(faults storetest.Hook) *member {
	s.members[2].kill()
	s.startWith(2, faults)
	s.awaitService()
	return s.members[2]
}

func (s *set) submitAt(m *member) *holding {
	spec := crawl.DefaultSpec()
	spec.Seeds = []string{"http://other.test/"}
	return &holding{id: must(m.Submit(s.ctx, "tenant", spec, "")).ID}
}

// wantCounted checks that a coordinator says and does nothing that denies that a crawl runs.
func (s *set) wantCounted(m *member, h *holding) {
	s.Helper()
	page, _, err := m.Crawls(s.ctx, ledger.Latest, ledger.Query{Tenant: "tenant", State: crawl.Running, Limit: 10})
	if !errors.Is(err, ledger.ErrUnavailable) && !slices.ContainsFunc(page, func(c ledger.Crawl) bool { return c.ID == h.id }) {
		s.Errorf("the list of running crawls lacks one: %v", err)
	}
	if c := must(m.Crawl(s.ctx, ledger.Latest, s.submitAt(m).id)); c.Record.State != string(crawl.Queued) {
		s.Errorf("a second crawl is %s, where one may run", c.Record.State)
	}
}

func TestACrawlThatFinishesBehindAnEpochsFirstSnapshotKeepsItsPlace(t *testing.T) {
	simulate(t, func(s *set) {
		s.allowOneToRun()
		h := s.submit()
		s.saveMany(h, 3)
		time.Sleep(time.Second)
		began, release := make(chan struct{}, 100), make(chan struct{})
		s.restartAllWith(func(call storetest.Call) storetest.Fault {
			if call.Op == storetest.Put && strings.Contains(call.Name, ".snapshot") {
				if !strings.HasSuffix(call.Name, ".twin") { // All three must have read the ledger before the finish.
					began <- struct{}{}
				}
				<-release
			}
			return storeRefuses(".changes")(call)
		})
		for range s.members {
			<-began
		}
		s.follow(h)
		if !s.save(h, wire.Ending_FINISH) {
			t.Error("the last page was not accepted")
		}
		second := s.submitAt(s.members[0])
		close(release)
		time.Sleep(time.Second)
		s.wantShown(h, crawl.Running, 3)
		s.wantShown(second, crawl.Queued, 0)
	})
}

func TestACoordinatorIsHealthyOnlyOnceItCanShowCrawlsOrTheStoreHasFailed(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		awaitHealth := func(l *ledger.Ledger) {
			for deadline := time.Now().Add(time.Minute); l.CheckHealth(s.ctx, ledger.Latest) != nil; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					s.Fatal("a coordinator is never healthy")
				}
			}
		}
		s.restartAllWith(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put && strings.Contains(call.Name, ".snapshot") {
				fault.Delay = 5 * time.Second
			}
			return fault
		})
		for _, m := range s.members {
			awaitHealth(m.Ledger)
			if _, err := m.Crawl(s.ctx, ledger.Latest, h.id); err != nil {
				s.Errorf("a healthy coordinator cannot show a crawl: %v", err)
			}
		}
		s.restartAllWith(storeRefuses(".snapshot"))
		for _, m := range s.members {
			awaitHealth(m.Ledger)
		}
	})
}

func TestARestartedCoordinatorCountsACrawlOfAnEpochThatIsNotBackedUp(t *testing.T) {
	simulate(t, func(s *set) {
		s.allowOneToRun()
		s.restartAllWith(storeRefuses(".snapshot"))
		h := s.submit()
		s.save(h, wire.Ending_FINISH)
		s.wantCounted(s.restartOneWith(storeIsAway), h)
		s.mustBeRunning(h)
	})
}

func TestARestartedCoordinatorRefusesNoChangeForAFinishThatIsNotShown(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		if _, err := s.restartBehindAFinish(h).Suspend(s.ctx, ledger.OwnWork, h.id, ""); !errors.Is(err, ledger.ErrUnavailable) {
			t.Errorf("a crawl that is shown as running cannot be suspended: %v", err)
		}
		s.mustBeRunning(h)
	})
}

func TestARestartedLeaderStartsTheNextCrawlOnceAStopIsShown(t *testing.T) {
	for ending, state := range map[wire.Ending]crawl.State{wire.Ending_FINISH: crawl.Finished, wire.Ending_PAUSE: crawl.Paused} {
		simulate(t, func(s *set) {
			s.allowOneToRun()
			first, second := s.submit(), s.submit()
			s.saveMany(first, 3)
			s.cutStore()
			s.save(first, ending)
			leader := s.restartOneWith(storeIsAway)
			term := must(leader.Lead(s.ctx, "c"))
			s.tasks.Go(func() { _ = term.Run(s.ctx) })
			s.wantCounted(leader, first)
			s.mustBeRunning(first)
			if c := must(leader.Crawl(s.ctx, ledger.Latest, second.id)); c.Record.State != string(crawl.Queued) {
				t.Errorf("the next crawl is %s too soon", c.Record.State)
			}
			s.mendStore()
			time.Sleep(2 * time.Second)
			s.wantShown(first, state, 4)
			s.wantShown(second, crawl.Running, 0)
		})
	}
}

func TestARestartedCoordinatorsPagesSkipNoCrawlThatIsShownAsRunning(t *testing.T) {
	for _, tenant := range []string{"tenant", ""} {
		simulate(t, func(s *set) {
			oldest, finished, newest := s.submit(), s.submit(), s.submit()
			m := s.restartBehindAFinish(finished)
			for before, want := range map[string]*holding{"": newest, newest.id: nil, finished.id: oldest} {
				page, more, err := m.Crawls(s.ctx, ledger.Latest, ledger.Query{Tenant: tenant, State: crawl.Running, Before: before, Limit: 1})
				if want == nil && !errors.Is(err, ledger.ErrUnavailable) || want != nil && (len(page) != 1 || page[0].ID != want.id || more != (want == newest)) {
					t.Errorf("the page of %q before %q has %d crawls, more: %v, %v", tenant, before, len(page), more, err)
				}
			}
			if _, _, err := m.Crawls(s.ctx, ledger.Latest, ledger.Query{Tenant: "other", State: crawl.Running, Limit: 1}); err != nil {
				t.Errorf("another tenant's list: %v", err)
			}
		})
	}
}

func TestAScheduleWaitsUntilItsLastRunIsShownAsFinished(t *testing.T) {
	simulate(t, func(s *set) {
		l, spec := s.members[0], crawl.DefaultSpec()
		spec.Seeds = []string{"http://news.test/"}
		term := must(l.Lead(s.ctx, "a"))
		s.tasks.Go(func() { _ = term.Run(s.ctx) })
		var ids []string
		named := func() (are []bool) {
			for _, id := range ids {
				are = append(are, must(ledger.Read(s.ctx, l.Ledger, ledger.Latest, func(state *rules.State) (ledger.Schedule, error) { return state.Schedules.Get(id) })).Runs.Name != "")
			}
			return are
		}
		schedule := func(first time.Time) (lastRun func() string) {
			id := must(l.CreateSchedule(s.ctx, ledger.OwnWork, "tenant", spec, "", "", &wire.ScheduleRecord{Cron: "* * * * *", Timezone: "UTC"}, first)).ID
			ids = append(ids, id)
			return func() string {
				return must(ledger.Read(s.ctx, l.Ledger, ledger.Latest, func(state *rules.State) (ledger.Schedule, error) { return state.Schedules.Get(id) })).Runs.Crawl
			}
		}
		s.submit() // so that there is a worker
		lastRun := schedule(time.Now())
		otherRun := schedule(time.Now().Add(70 * time.Second))
		time.Sleep(time.Second)
		h := &holding{id: lastRun()}
		s.follow(h)
		s.cutStore()
		s.save(h, wire.Ending_FINISH)
		time.Sleep(80 * time.Second)
		s.mustBeRunning(h)
		if lastRun() != h.id || otherRun() != "" { // No run is made before the store has its id.
			t.Errorf("after %s came %s, and another schedule made %q", h.id, lastRun(), otherRun())
		}
		if !slices.Equal(named(), []bool{false, true}) {
			t.Errorf("only the other schedule may have begun its next run by naming it: %v", named())
		}
		s.mendStore()
		time.Sleep(5 * time.Second)
		if lastRun() == h.id || otherRun() == "" {
			t.Error("a run that was due is not made")
		}
	})
}

func TestACrawlThatIsShownAsRunningCannotBeDeleted(t *testing.T) {
	simulate(t, func(s *set) {
		h, l := s.submit(), s.members[0]
		s.cutStore()
		s.save(h, wire.Ending_FINISH)
		s.mustBeRunning(h)
		err := l.Delete(s.ctx, ledger.OwnWork, must(l.Crawl(s.ctx, ledger.Latest, h.id)), func() error { return nil })
		if !errors.Is(err, ledger.ErrConflict) {
			t.Fatalf("deleting it: %v", err)
		}
		s.mendStore()
		time.Sleep(2 * time.Second)
		must(0, l.Delete(s.ctx, ledger.OwnWork, must(l.Crawl(s.ctx, ledger.Latest, h.id)), nil))
	})
}

// All three were refused, but only one has stored anything since.
func TestAStoreThatWasFullOnceLetsNoRunningCrawlBeDeleted(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.fillStore()
		s.saveMany(h, 10)
		s.mendStore()
		time.Sleep(2 * time.Second)
		s.setStoreFault(storetest.Fault{Delay: time.Minute}, s.members[:]...)
		s.save(h, wire.Ending_FINISH)
		s.mustBeRunning(h)
		for i, l := range s.members {
			if err := l.Delete(s.ctx, ledger.OwnWork, must(l.Crawl(s.ctx, ledger.Latest, h.id)), nil); !errors.Is(err, ledger.ErrConflict) {
				t.Fatalf("deleting it through coordinator %d: %v", i, err)
			}
		}
	})
}

func TestARefusalThatComesAfterTheStoreHasRoomLetsNoRunningCrawlBeDeleted(t *testing.T) {
	simulate(t, func(s *set) {
		h, slow := s.submit(), s.members[2]
		s.fillStore()
		s.setStoreFault(storetest.Fault{Err: store.ErrFull, Delay: 3 * time.Second}, slow)
		s.saveMany(h, 10)
		s.mendStore()
		time.Sleep(5 * time.Second)
		s.setStoreFault(storetest.Fault{Delay: time.Minute}, s.members[:]...)
		s.save(h, wire.Ending_FINISH)
		s.mustBeRunning(h)
		if err := slow.Delete(s.ctx, ledger.OwnWork, must(slow.Crawl(s.ctx, ledger.Latest, h.id)), nil); !errors.Is(err, ledger.ErrConflict) {
			t.Fatalf("deleting it: %v", err)
		}
	})
}

// Nothing else could make room for the finish.
func TestACrawlWhoseFinishAFullStoreLacksCanBeDeleted(t *testing.T) {
	for i := range 3 {
		simulate(t, func(s *set) {
			h := s.submit()
			s.saveMany(h, 1)
			s.fillStore()
			s.save(h, wire.Ending_FINISH)
			s.mustBeRunning(h)
			if l := s.members[i]; l.Delete(s.ctx, ledger.OwnWork, must(l.Crawl(s.ctx, ledger.Latest, h.id)), nil) != nil {
				t.Errorf("coordinator %d refuses", i)
			}
		})
	}
}

// Its place may have gone to another crawl.
func TestAFinishFromBeforeABootstrapIsNeverShownAsRunning(t *testing.T) {
	for _, restored := range []bool{false, true} {
		simulate(t, func(s *set) {
			s.allowOneToRun()
			h := s.submit()
			s.saveMany(h, 1)
			if restored {
				s.bootstrapWith(ledgertest.Disk{}, storeRefuses(".snapshot"))
				s.awaitService()
				s.follow(h)
			}
			s.cutStore()
			if !s.save(h, wire.Ending_FINISH) {
				t.Fatal("the last page was not accepted")
			}
			for range 3 {
				s.restartAllWith(storeRefuses(".snapshot"))
			}
			term := must(s.members[0].Lead(s.ctx, "a"))
			s.tasks.Go(func() { _ = term.Run(s.ctx) })
			second := s.submitAt(s.members[0])
			for range 2 {
				for _, m := range s.members {
					if c, err := m.Crawl(s.ctx, ledger.Latest, h.id); !errors.Is(err, ledger.ErrUnavailable) {
						t.Errorf("it is shown as %s: %v", c.Record.GetState(), err)
					}
				}
				s.restartAllWith(storeRefuses(".snapshot"))
			}
			s.mendStore()
			time.Sleep(2 * time.Second)
			s.wantShown(h, crawl.Finished, 2)
			s.wantShown(second, crawl.Running, 0)
		})
	}
}
