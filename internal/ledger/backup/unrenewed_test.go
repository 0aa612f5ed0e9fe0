package backup_test

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// The claim of the disks' own epoch has been deleted, so its coordinators cannot be called.
func TestARestoreFromDisksOfAnEarlierEpochCountsItsOwnTimeAgainstLostLeases(t *testing.T) {
	simulate(t, func(s *set) {
		s.submit()
		old := s.kv.Disk()
		s.restart(s.kv.Disk())
		s.awaitService()
		time.Sleep(time.Minute)
		began := time.Now()
		s.restart(old)
		s.awaitService()
		if over := ledger.View(s.members[0].Ledger, (*rules.Workers).LastLeave).Sub(began); over > timing.LeaseTTL+timing.RenewEvery {
			t.Errorf("lost leases are taken to last for %v after the restart", over)
		}
	})
}
