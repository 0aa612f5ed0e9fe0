package backup_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// Opening an epoch takes about a dozen calls to the store, and here no four in a row succeed.
func TestCoordinatorsBootstrapWhileTheStoreLosesSomeAnswers(t *testing.T) {
	for disks, within := range map[string]time.Duration{"own": time.Second, "empty": 4 * time.Second} { // A restore waits for leases.
		t.Run(disks, func(t *testing.T) {
			simulate(t, func(s *set) {
				h := s.submit()
				s.saveMany(h, 3)
				disk := s.kv.Disk()
				if disks == "empty" {
					disk = ledgertest.Disk{}
				}
				for _, m := range s.members {
					m.kill()
				}
				s.kv.Bootstrap(disk)
				began := time.Now()
				for i := range s.members {
					var calls atomic.Int64
					s.startWith(i, func(storetest.Call) storetest.Fault {
						if calls.Add(1)%4 == 0 {
							return storetest.Fault{Err: storetest.ErrInjected, Lands: true}
						}
						return storetest.Fault{}
					})
				}
				s.awaitService()
				if took := time.Since(began); took > within {
					t.Errorf("they served after %v", took)
				}
				s.mendStore()
				time.Sleep(2 * time.Second)
				s.wantShown(h, crawl.Running, 3)
			})
		})
	}
}

func TestACoordinatorThatCannotWriteToTheStoreServesSoonAfterTheOthers(t *testing.T) {
	simulate(t, func(s *set) {
		for _, m := range s.members {
			m.kill()
		}
		s.kv.Bootstrap(s.kv.Disk())
		began := time.Now()
		s.startWith(0, func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put {
				fault.Err = storetest.ErrInjected
			}
			return fault
		})
		time.Sleep(100 * time.Millisecond)
		s.start(1)
		s.start(2)
		s.awaitService()
		if took := time.Since(began); took > 2*time.Second {
			t.Errorf("it served after %v", took)
		}
	})
}
