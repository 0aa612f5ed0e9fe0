package upkeep_test

// A full store has a deleted crawl's files erased before the backup says that no other crawl needs them.
// These tests begin where a restore of the ledger then does: the crawl is still kept, and its folder is empty.

import (
	"errors"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func (v *vault) startWatch() *holder {
	spec := crawl.DefaultSpec()
	spec.Seeds, spec.Collection, spec.OnlyNew = []string{"http://news.test/"}, "news", new(crawl.OnlyNew)
	return &holder{world: v.world, id: must(v.ledger.Submit(v.ctx, "library", spec, "")).ID, tamper: func(*wire.Commit) {}}
}

// finishMender makes a run that has taken up what an earlier one left undone, and so may have fetched embeds for that.
func (v *vault) finishMender() string {
	must(v.ledger.CreateCollection(v.ctx, ledger.OwnWork, &wire.CollectionRecord{Tenant: "library", Name: "news"}, ""))
	first := v.startWatch()
	first.commit(0, wire.Ending_FINISH)
	mender := v.startWatch()
	mender.tamper = func(c *wire.Commit) {
		c.Position.Mends, c.Position.Needs = true, []*wire.Need{{Crawl: first.id, Mends: true}}
	}
	mender.commit(0, wire.Ending_FINISH)
	v.retired(mender)
	time.Sleep(10 * time.Minute)
	return mender.id
}

func (v *vault) emptyFolder(id string) {
	names, _ := v.objects(archive.Folder(id))
	for _, name := range names {
		check(v.store.Delete(v.ctx, name))
	}
}

func (v *vault) fill() {
	for _, view := range []*storetest.Store{v.shaky, v.checked, v.store} {
		view.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put {
				fault.Err = store.ErrFull
			}
			return fault
		})
	}
}

// deleteWithoutFiles returns an error if the crawl is still charged an hour later.
func (v *vault) deleteWithoutFiles(id string) error {
	v.emptyFolder(id)
	check(v.delete(v.catalog, id))
	if time.Sleep(time.Hour); ledger.Ask(v.ledger, (*rules.Catalog).IsKept, id) {
		return errors.New("a deleted crawl that lends nothing is still kept")
	}
	return nil
}

func TestADeletedCrawlThatOnlyTheReplicaHasGoesAlthoughTheStoreIsFull(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.replica = storetest.New()
		v.lead()
		id := v.finishMender()
		v.fill()
		if err := v.deleteWithoutFiles(id); err != nil || !v.bothHave(v.contents(v.store)) || len(ledger.View(v.ledger, (*rules.Checks).DamagedCrawls)) > 0 {
			v.Errorf("%v; the store has %d objects, and the replica %d", err, len(v.contents(v.store)), len(v.contents(v.replica)))
		}
	})
}

func TestADeletedCrawlThatHasBeenMatchedOnceGoesWithoutItsFiles(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.lead()
		id := v.finishMender()
		reader := v.startWatch()
		reader.commit(0, wire.Ending_KEEP)
		check(v.delete(v.catalog, id))
		v.until("it has been matched once", func() bool {
			return ledger.View(v.ledger, (*rules.Collections).Unmatched)[id].GetMatched()
		})
		v.emptyFolder(id)
		v.lead()
		time.Sleep(10 * time.Second) // A commit can be refused at the instant at which a generation begins.
		reader.commit(0, wire.Ending_FINISH)
		v.until("it has gone", func() bool {
			return !ledger.Ask(v.ledger, (*rules.Catalog).IsKept, id) && len(ledger.View(v.ledger, (*rules.Checks).DamagedCrawls)) == 0
		})
	})
}

// An empty folder looks like files that the store has lost, and that the operator may put back for a crawl that needs them.
func TestADeletedCrawlWithoutFilesOrAReplicaIsKeptWhileAnotherMayNeedIt(t *testing.T) {
	simulateVault(t, func(v *vault) {
		v.lead()
		if v.deleteWithoutFiles(v.finishMender()) == nil {
			v.Error("it has gone, although nothing shows that it lends nothing")
		}
	})
}
