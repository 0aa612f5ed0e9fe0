package backup_test

import (
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
)

// A call can wait for seconds between its change and its answer, as a suspension does for the holder. That is time enough to bootstrap.
func TestAChangeThatABootstrapHasLostIsNotConfirmed(t *testing.T) {
	for name, change := range map[string]func(*ledger.Call, *set, *holding){
		"a suspension": func(call *ledger.Call, s *set, h *holding) {
			must(s.members[0].Suspend(s.ctx, call, h.id, ""))
		},
		"a new crawl": func(call *ledger.Call, s *set, _ *holding) {
			spec := crawl.DefaultSpec()
			spec.Seeds = []string{"http://other.test/"}
			must(s.members[0].SubmitListed(s.ctx, ledger.Latest, call, "tenant", "tenant", spec, "", ""))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *set) {
				h := s.submit()
				s.cutStore()
				call, behind := ledger.NewCall(ledger.Request{}), s.kv.Disk()
				change(call, s, h)
				s.kv.Bootstrap(behind) // One coordinator missed the change, and one has lost its disk. The third lives, and joins them.
				s.mendStore()
				s.awaitService()
				s.wantShown(h, crawl.Running, 0)
				if s.members[0].Confirm(s.ctx, call) == nil {
					t.Error("it is confirmed")
				}
				change(call, s, h)
				if err := s.members[0].Confirm(s.ctx, call); err != nil {
					t.Errorf("when it is made again: %v", err)
				}
			})
		})
	}
}

func TestACancelledCrawlSaysThatItMayGrowUntilTheStoreHasItsLastPages(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		s.cutStore()
		s.saveMany(h, 3)
		if !must(s.members[0].Cancel(s.ctx, ledger.OwnWork, h.id)).Growing {
			t.Error("it passes for whole")
		}
	})
}
