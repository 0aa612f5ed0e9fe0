package backup_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// restartBehindAFinish finishes a crawl while the store is away, and then restarts one coordinator.
// That one has never seen the head that the store has, which the others go on showing.
func (s *set) restartBehindAFinish(h *holding) *member {
	s.saveMany(h, 3)
	time.Sleep(time.Second)
	s.cutStore()
	s.save(h, wire.Ending_FINISH)
	s.wantShown(h, crawl.Running, 3)
	s.members[2].kill()
	s.startWith(2, func(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected} })
	s.awaitService()
	return s.members[2]
}

func (s *set) mustBeRunning(h *holding) {
	s.Helper()
	if c := must(s.members[0].Crawl(s.ctx, ledger.Latest, h.id)); c.Record.State != string(crawl.Running) {
		s.Fatalf("the crawl is shown as %s", c.Record.State)
	}
}

func TestARestartedCoordinatorsListLacksNoCrawlThatIsShownAsRunning(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		page, _, err := s.restartBehindAFinish(h).Crawls(s.ctx, ledger.Latest, ledger.Query{State: crawl.Running, Limit: 10})
		if err != nil && !errors.Is(err, ledger.ErrUnavailable) {
			t.Fatal(err)
		}
		s.mustBeRunning(h)
		lacks := err == nil && !slices.ContainsFunc(page, func(c ledger.Crawl) bool { return c.ID == h.id })
		if lacks {
			t.Error("the list of running crawls lacks one")
		}
	})
}

func TestACrawlKeepsItsPlaceAtARestartedCoordinatorUntilItIsShownAsFinished(t *testing.T) {
	simulate(t, func(s *set) {
		must(s.members[0].CreateTenant(s.ctx, "tenant", &wire.TenantLimits{MaxRunning: new(int64(1))}))
		first, spec := s.submit(), crawl.DefaultSpec()
		spec.Seeds = []string{"http://other.test/"}
		second, err := s.restartBehindAFinish(first).Submit(s.ctx, "tenant", spec, "")
		if err != nil && !errors.Is(err, ledger.ErrUnavailable) {
			t.Fatal(err)
		}
		s.mustBeRunning(first)
		if second.Record.GetState() == string(crawl.Running) {
			t.Error("two crawls are shown as running, where one may")
		}
	})
}

func TestACrawlThatFinishedInAnEarlierEpochTakesNoPlace(t *testing.T) {
	simulate(t, func(s *set) {
		must(s.members[0].CreateTenant(s.ctx, "tenant", &wire.TenantLimits{MaxRunning: new(int64(1))}))
		h, spec := s.submit(), crawl.DefaultSpec()
		spec.Seeds = []string{"http://other.test/"}
		s.save(h, wire.Ending_FINISH)
		time.Sleep(time.Second)
		for _, m := range s.members {
			m.kill()
		}
		s.kv.Bootstrap(s.kv.Disk())
		for i := range s.members { // The new epoch is never backed up.
			s.startWith(i, func(call storetest.Call) (fault storetest.Fault) {
				if call.Op == storetest.Put && strings.Contains(call.Name, ".snapshot") {
					fault.Err = storetest.ErrInjected
				}
				return fault
			})
		}
		s.awaitService()
		if c := must(s.members[0].Submit(s.ctx, "tenant", spec, "")); c.Record.State != string(crawl.Running) {
			t.Errorf("a new crawl is %s", c.Record.State)
		}
	})
}

func TestARestartedCoordinatorLearnsToShowWhatTheOthersDo(t *testing.T) {
	for name, c := range map[string]struct {
		before, during func(*set, *holding)
		shown          crawl.State
		saved          int64
	}{
		"it commits":  {during: func(s *set, h *holding) { s.saveMany(h, 40) }, shown: crawl.Running, saved: 3},
		"it finishes": {during: func(s *set, h *holding) { s.save(h, wire.Ending_FINISH) }, shown: crawl.Running, saved: 3},
		"it pauses":   {during: func(s *set, h *holding) { s.save(h, wire.Ending_PAUSE) }, shown: crawl.Running, saved: 3},
		"it was paused, and is changed": {
			before: func(s *set, h *holding) { s.save(h, wire.Ending_PAUSE) },
			during: func(s *set, h *holding) {
				must(s.members[0].Edit(s.ctx, ledger.OwnWork, h.id, "", func(spec *crawl.Spec) error { spec.Weight++; return nil }))
			},
			shown: crawl.Paused, saved: 4,
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *set) {
				h := s.submit()
				if s.saveMany(h, 3); c.before != nil {
					c.before(s, h)
				}
				time.Sleep(time.Second)
				s.cutStore()
				c.during(s, h)
				for _, i := range []int{2, 1, 0} { // In the end each has it at second hand.
					s.members[i].kill()
					s.startWith(i, func(storetest.Call) storetest.Fault { return storetest.Fault{Err: storetest.ErrInjected} })
					s.awaitService()
					s.members[i].LearnForgotten(func(asked *wire.Recollections) *wire.Recollections {
						return ledger.Ask(s.members[(i+2)%3].Ledger, (*rules.Crawls).Recall, asked)
					})
					s.wantShown(h, c.shown, c.saved)
				}
				s.mendStore()
				time.Sleep(5 * time.Second)
				if got := must(s.members[0].Crawl(s.ctx, ledger.Latest, h.id)).Head.Position.Saved; got != h.saved {
					t.Errorf("in the end it shows %d pages of %d", got, h.saved)
				}
			})
		})
	}
}
