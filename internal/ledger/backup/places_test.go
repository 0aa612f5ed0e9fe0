package backup_test

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestACrawlKeepsItsPlaceUntilItIsShownAsFinished(t *testing.T) {
	simulate(t, func(s *set) {
		l := s.members[0]
		must(l.CreateTenant(s.ctx, "tenant", &wire.TenantLimits{MaxRunning: new(int64(1))}))
		term := must(l.Lead(s.ctx, "a"))
		s.tasks.Go(func() { _ = term.Run(s.ctx) })
		first, second := s.submit(), s.submit()
		s.cutStore()
		s.save(first, wire.Ending_FINISH)
		time.Sleep(time.Second)
		s.wantShown(first, crawl.Running, 0)
		s.wantShown(second, crawl.Queued, 0)
		must(l.Cancel(s.ctx, ledger.OwnWork, second.id))
		third := s.submit()
		s.wantShown(third, crawl.Queued, 0)
		s.mendStore()
		time.Sleep(time.Second)
		s.wantShown(first, crawl.Finished, 1)
		s.wantShown(third, crawl.Running, 0)
	})
}
