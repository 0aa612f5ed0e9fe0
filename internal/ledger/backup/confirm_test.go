package backup_test

import (
	"errors"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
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
				call = ledger.NewCall(ledger.Request{})
				change(call, s, h)
				if err := s.members[0].Confirm(s.ctx, call); err != nil {
					t.Errorf("when it is made again: %v", err)
				}
			})
		})
	}
}

// A table of sites takes hundreds of transactions. Its coordinator may freeze among them, and thaw in a group that lacks the first.
func TestACallDoesNotGoOnAfterABootstrap(t *testing.T) {
	for _, stepsBefore := range []int{0, 1} { // Without any, it has only read the ledger.
		simulate(t, func(s *set) {
			l, call := s.members[0], ledger.NewCall(ledger.Request{})
			step := func(name string) error {
				_, err := l.CreateCollection(s.ctx, call, &wire.CollectionRecord{Tenant: "tenant", Name: name}, "")
				return err
			}
			s.submit()
			s.cutStore()
			behind := s.kv.Disk()
			must(call, l.Begin(s.ctx, call))
			for range stepsBefore {
				must(call, step("lost"))
			}
			s.kv.Bootstrap(behind)
			s.mendStore()
			s.awaitService()
			if err := step("late"); !errors.Is(err, ledger.ErrBootstrapped) {
				t.Errorf("after %d steps and a bootstrap, the next got %v", stepsBefore, err)
			}
			if err := l.Confirm(s.ctx, call); !errors.Is(err, ledger.ErrBootstrapped) {
				t.Errorf("after %d steps and a bootstrap, confirming got %v", stepsBefore, err)
			}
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
