package faulttest

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
)

// noteLedger returns what takes the ledger, and its copy in the store, back to now.
func (n *newsroom) noteLedger() (takeBack func()) {
	each := func(do func(name string)) {
		for _, o := range n.store.Objects() {
			if strings.HasPrefix(o.Name, store.LedgerPrefix) {
				do(o.Name)
			}
		}
	}
	synctest.Wait()
	disk, copied := n.kv.Disk(), map[string][]byte{}
	each(func(name string) {
		data, err := store.Read(n.ctx, n.store, name)
		check(err)
		copied[name] = data
	})
	return func() {
		n.kills["c0"]()
		time.Sleep(time.Minute)
		each(func(name string) { check(n.store.Delete(n.ctx, name)) })
		for name, data := range copied {
			check(store.Write(n.ctx, n.store, name, data))
		}
		n.noSnapshots.Store(false)
		n.kv.Bootstrap(disk)
		n.restart("c0")
		n.restart("w0")
	}
}

func TestADeletedCrawlThatComesBackWithoutItsFilesWarnsAndIsNotReliedOn(t *testing.T) {
	t.Parallel()
	bothRetentions(t, func(n *newsroom) {
		o := n.open(smallOutlet())
		old := n.crawl(o, onlyNew)
		for range 3 { // A table then lists its pages, and lookups need none of its files.
			n.crawl(n.open(smallOutlet()), `"name": "other"`)
		}
		time.Sleep(10 * time.Minute)
		n.noSnapshots.Store(true)
		takeBack := n.noteLedger()
		n.delete(old)
		n.await("its files have gone", func() bool { return n.storedBytes("warc/"+old.ID) == 0 })
		n.slowNotes.Store(true) // so that the run starts before the crawl is found
		takeBack()
		if next := n.crawl(o, onlyNew); next.Progress.Saved < old.Progress.Saved {
			n.Errorf("a run that starts at once saves %d of %d pages", next.Progress.Saved, old.Progress.Saved)
		}
		n.awaitDamaged(old.ID)
		n.await("the note has gone", func() bool { return n.storedBytes("erasing/") == 0 })
	})
}
