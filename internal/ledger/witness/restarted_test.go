package witness_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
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
	if c := must(s.members[0].Crawl(s.ctx, h.id)); c.Record.State != string(crawl.Running) {
		s.Fatalf("the crawl is shown as %s", c.Record.State)
	}
}

func TestARestartedCoordinatorsListLacksNoCrawlThatIsShownAsRunning(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		page, _, err := s.restartBehindAFinish(h).Crawls(s.ctx, ledger.Query{State: crawl.Running, Limit: 10})
		if err != nil && !errors.Is(err, ledger.ErrUnavailable) {
			t.Fatal(err)
		}
		s.mustBeRunning(h)
		lacks := err == nil && !slices.ContainsFunc(page, func(c ledger.Crawl) bool { return c.ID == h.id })
		knownbug.Shows(t, "ledger-13 (a restarted coordinator's list)", breachIf(lacks, "the list of running crawls lacks one"))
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
		both := second.Record.GetState() == string(crawl.Running)
		knownbug.Shows(t, "ledger-13 (a restarted coordinator's places)", breachIf(both, "two crawls are shown as running, where one may"))
	})
}
