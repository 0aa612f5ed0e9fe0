package witness_test

import (
	"testing"

	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestACrawlThatWasAcceptedWhileTheStoreWasAwayOutlastsAllDisks(t *testing.T) {
	simulate(t, func(s *set) {
		s.submit()
		s.cutStore()
		h := s.submit()
		s.restart(ledgertest.Disk{})
		s.awaitService()
		_, err := s.members[0].Crawl(s.ctx, h.id)
		knownbug.Shows(t, "L1 (the store away, and then all disks lost)", err)
	})
}
