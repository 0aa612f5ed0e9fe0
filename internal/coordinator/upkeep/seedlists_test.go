package upkeep_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/seedlist"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestSeedListsAreDeletedOnceNothingNeedsThem(t *testing.T) {
	simulate(t, 1, upkeep.Policy{}, func(w *world) {
		store := func(id string) string {
			must(seedlist.Write(w.ctx, w.store, id, strings.NewReader("http://a.test/"), time.Second, nil))
			return id
		}
		upload := func(life time.Duration) string {
			id := store(must(w.ledger.SeedLists.Begin(w.ctx, ledger.OwnWork, "t", time.Now().Add(time.Minute))))
			if life > 0 {
				record := &wire.SeedListRecord{Tenant: "t", Expires: time.Now().Add(life).UnixNano(), Seeds: 1, First: "http://a.test/"}
				check(w.ledger.Update(w.ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error { return s.SeedLists.Complete(tx, id, record) }))
			}
			return id
		}
		expect := func(after time.Duration, ids ...string) {
			t.Helper()
			time.Sleep(after)
			slices.Sort(ids)
			if got := must(seedlist.IDs(w.ctx, w.store)); !slices.Equal(got, ids) {
				t.Fatalf("the store has the lists %v, want %v", got, ids)
			}
		}
		abandoned, unused, named := upload(0), upload(5*time.Minute), upload(time.Hour)
		spec := crawl.DefaultSpec()
		spec.SeedList = named
		c := must(w.ledger.Submit(w.ctx, "t", spec, ""))
		check(w.ledger.Update(w.ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error {
			s.SeedLists.Close(tx, named)
			return nil
		}))
		_, err := w.ledger.Submit(w.ctx, "t", spec, "")
		if _, refused := errors.AsType[*ledger.BoundError](err); !refused {
			t.Errorf("naming a closed list: %v", err)
		}
		expect(30*time.Second, abandoned, unused, named)
		expect(time.Minute, unused, named)
		expect(5*time.Minute, named)
		must(w.ledger.Cancel(w.ctx, ledger.OwnWork, c.ID))
		expect(10 * time.Second)
		store(abandoned) // a part that lands late
		expect(11 * time.Minute)
	})
}
