package witness_test

// Spares are for rare cases, and must not get in the way of common ones.

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestASlowStoreDoesNotHaveEverySpareHedged(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for _, delay := range []time.Duration{1500 * time.Millisecond, 5 * time.Second} {
		simulate(t, func(s *set) {
			s.wrap = func(view store.Store) store.Store {
				return must(storetest.OpenS3(s.ctx, 3, func(int) http.Handler { return storetest.Gateway(view) }))
			}
			for _, m := range s.members {
				m.kill()
			}
			s.kv.Convene(s.kv.Disk())
			var uploads atomic.Int64
			s.startWith(0, func(call storetest.Call) (fault storetest.Fault) {
				if call.Op == storetest.Put {
					fault.Delay = delay
					if strings.HasSuffix(call.Name, "spare") {
						uploads.Add(1)
					}
				}
				return fault
			})
			time.Sleep(8 * delay)
			// Each of six spares takes a call of up to three uploads, and then a call of one.
			if err := s.members[0].Sync(s.ctx); err != nil || uploads.Load() > 6*4 {
				t.Errorf("with uploads of %v, it has sent %d of spares, and says %v", delay, uploads.Load(), err)
			}
		})
	}
}

// In a torn store, another coordinator stores a spare and its offer during each listing, which
// has only the offer. That can happen where the store reads its index in several parts.
type torn struct {
	store.Store
	set   *set
	tears *atomic.Int64
}

func (s torn) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	name := fmt.Sprintf("%s/ff%010x", path.Dir(slices.Max(s.set.objects("offer"))), s.tears.Add(1)) // after all real tries, so nobody stores it again
	must(0, errors.Join(store.Write(s.set.ctx, s.set.bucket, name+".spare", nil), store.Write(s.set.ctx, s.set.bucket, name+".offer", nil)))
	return func(yield func(store.Object, error) bool) {
		for o, err := range s.Store.List(ctx, prefix, after) {
			if o.Name != name+".spare" && !yield(o, err) {
				return
			}
		}
	}
}

func TestAListingThatMissesANewSpareStopsNoCoordinator(t *testing.T) {
	for _, epoch := range []string{"claimed", "unclaimed"} {
		t.Run(epoch, func(t *testing.T) {
			simulate(t, func(s *set) {
				h := s.submit()
				s.saveMany(h, 3)
				if epoch == "unclaimed" {
					s.restartAllWith(storeIsFull)
				}
				var tears atomic.Int64
				s.wrap = func(view store.Store) store.Store { return torn{view, s, &tears} }
				if epoch == "unclaimed" {
					s.restartOneWith(storeIsFull)
					time.Sleep(time.Second)
					s.mendStore()
				} else {
					s.restartOneWith(nil)
				}
				time.Sleep(5 * time.Second)
				if tears.Load() == 0 {
					t.Fatal("it has not listed the store")
				}
				if slices.ContainsFunc(s.members[:], func(m *member) bool { return len(m.ended) > 0 }) {
					t.Fatal("the only set takes itself for replaced")
				}
				s.wantShown(h, crawl.Running, 3)
			})
		})
	}
}

func TestALostSpareStopsNoCoordinator(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 3)
		must(0, s.bucket.Delete(s.ctx, slices.Max(s.objects("spare"))))
		s.members[2].kill()
		s.start(2)
		time.Sleep(5 * time.Second)
		stopped := len(s.members[2].ended) > 0
		s.restart(s.kv.Disk())
		s.awaitService()
		s.wantShown(h, crawl.Running, 3)
		if stopped {
			t.Error("a coordinator of the only set takes itself for replaced")
		}
	})
}

// Its claim has landed again, and so has a spare for its guard's number, which a slow coordinator had sent.
func TestARestartedCoordinatorOfAReplacedSetTakesNoNewGuard(t *testing.T) {
	simulate(t, func(old *set) {
		h, land, folder := old.submit(), old.keep("claim"), path.Dir(slices.Min(old.objects("spare")))
		old.saveMany(h, 3)
		old.cutStore()
		next := &set{T: t, ctx: old.ctx, tasks: old.tasks, bucket: old.bucket, kv: ledgertest.NewCluster()}
		var full atomic.Bool
		full.Store(true)
		next.startWhile(&full)
		next.awaitService()
		land()
		for _, kind := range []string{"spare", "offer"} {
			must(0, store.Write(old.ctx, old.bucket, folder+"/000000000001."+kind, nil))
		}
		old.save(h, wire.Ending_KEEP)
		old.members[2].kill()
		old.start(2)
		time.Sleep(5 * time.Second)
		if c, _ := old.members[0].CachedCrawl(h.id); c.Head.Position.Saved != 3 || len(old.members[2].ended) == 0 {
			t.Errorf("the replaced set goes on, and shows %v", c.Head)
		}
	})
}
