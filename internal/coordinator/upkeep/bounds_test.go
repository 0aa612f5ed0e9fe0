package upkeep_test

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAnEndedCrawlShowsTheSettingsWithWhichItEndedWhereverItsRecordIs(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Minute}, func(w *world) {
		bound := func(delayMS int64, mayIgnore bool) {
			check(w.ledger.Update(w.ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error {
				return s.Accounts.SetLimits(tx, "library", func(*wire.TenantLimits) *wire.TenantLimits {
					return &wire.TenantLimits{MinDelayMs: &delayMS, MayIgnoreRobots: mayIgnore}
				})
			}))
		}
		must(w.ledger.CreateTenant(w.ctx, "library", &wire.TenantLimits{}))
		want, warm := map[string]crawl.Spec{}, w.startReader(1<<20)
		for kind := range 8 {
			tightened, cancelled, large := kind&1 != 0, kind&2 != 0, kind&4 != 0
			spec := crawl.DefaultSpec()
			spec.Seeds, spec.Headers = []string{"http://news.test/"}, crawl.Headers{"Cookie": "a=1"}
			spec.Politeness.DelayMS, spec.Politeness.Robots = 0, crawl.RobotsIgnore
			if large { // so that it has a key of its own
				spec.Scope.Exclude = []string{strings.Repeat("x", 5000)}
			}
			bound(0, true)
			h := &holder{world: w, id: must(w.ledger.Submit(w.ctx, "library", spec, "")).ID}
			if tightened {
				bound(500, false)
			}
			want[h.id] = must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Spec
			if cancelled {
				must(w.ledger.Cancel(w.ctx, ledger.OwnWork, h.id))
			} else {
				h.tamper = func(c *wire.Commit) { c.Version = must(w.ledger.Crawl(w.ctx, ledger.Latest, h.id)).Version } // with the tenant's
				h.commit(0, wire.Ending_FINISH)
			}
		}
		compare := func(where string, r *reader, wantErr error) {
			for id, spec := range want {
				if _, err := r.Ledger.Crawl(w.ctx, ledger.Latest, id); !errors.Is(err, wantErr) {
					w.Fatalf("%s is not %s: %v", id, where, err)
				}
				if got := must(r.Crawl(w.ctx, id)).Spec; !reflect.DeepEqual(got, spec) {
					w.Errorf("%s, crawl %s has %+v, but it ended with %+v", where, id, got.Politeness, spec.Politeness)
				}
			}
		}
		for _, delayMS := range []int64{0, 9000} {
			bound(delayMS, delayMS == 0)
			compare(fmt.Sprint("in the ledger, under a least delay of ", delayMS), warm, nil)
		}
		compare("in a ledger that was loaded again", w.startReader(0), nil)
		time.Sleep(5 * time.Minute)
		compare("in the cache", warm, ledger.ErrRetired)
		compare("in the store", w.startReader(0), ledger.ErrRetired)
	})
}
