package upkeep_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// panicAt has each call for an object under a prefix panic, in whichever goroutine makes it.
func panicAt(t *testing.T, s *storetest.Store, prefix string) (panics *atomic.Int64) {
	before := slog.Default()
	t.Cleanup(func() { slog.SetDefault(before) })
	slog.SetDefault(slog.New(slog.DiscardHandler))
	panics = new(atomic.Int64)
	s.SetHook(func(c storetest.Call) storetest.Fault {
		if strings.HasPrefix(c.Name, prefix) {
			panics.Add(1)
			panic("in one tenant's data")
		}
		return storetest.Fault{}
	})
	return panics
}

func TestAPanicInOneTenantsMergeFailsOnlyThatAndRests(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, Grace: time.Minute}, func(w *world) {
		odd, other := w.library("library", "news"), w.library("museum", "news")
		panics := panicAt(t, w.shaky, rules.CollectionsPrefix+odd.collection("news").Record.Id)
		for range 12 {
			odd.crawl("news", 10, wire.Ending_FINISH)
			other.crawl("news", 10, wire.Ending_FINISH)
		}
		odd.await("the work panics", func() bool { return panics.Load() > 0 })
		other.await("the other tenant's crawls are merged", func() bool { return other.parts("news") < 12 })
		before := panics.Load()
		if time.Sleep(5 * time.Minute); panics.Load()-before > 15 {
			t.Errorf("it panicked %d times in five minutes", panics.Load()-before)
		}
		check(odd.audit("news"))
		w.shaky.SetHook(nil)
		odd.await("the merge is tried again", func() bool { return odd.parts("news") < 12 })
		check(odd.audit("news"))
	})
}

func TestAPanicInACheckMarksNoDamageAndSparesOtherTenants(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.lead()
		odd, other := v.ofEveryKind("library"), v.ofEveryKind("museum")
		panics := panicAt(t, v.checked, archive.Folder(odd.id))
		check(v.ledger.Update(v.ctx, ledger.OwnWork, func(s *rules.State, t *rules.Tx) error { return s.Checks.AskToVerify(t, odd.id, "library") }))
		v.until("the check panics", func() bool { return panics.Load() > 0 })
		if found := v.verify(other.id, "museum"); found.Objects == 0 || found.Damaged > 0 {
			t.Errorf("the other tenant's check found %v", found)
		}
		before := panics.Load()
		if time.Sleep(30 * time.Second); panics.Load() > before {
			t.Error("the check was repeated at once")
		}
		if damage := ledger.Ask(v.ledger, (*rules.Checks).Damage, odd.id); len(damage) > 0 {
			t.Errorf("the crawl is said to be damaged at %v", damage)
		}
		v.checked.SetHook(nil)
		if found := v.verify(odd.id, "library"); found.Objects == 0 || found.Damaged > 0 {
			t.Errorf("afterwards the check found %v", found)
		}
	})
}
