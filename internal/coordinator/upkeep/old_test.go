package upkeep_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// asOlderRelease ends the leader's term, and leaves all retired crawls as format 7 or 2 would have. In the second they get the headers.
func (w *world) asOlderRelease(format int, headers crawl.Headers) {
	must(w.leaders.Lead(w.ctx, "nobody"))
	var crawls []ledger.Crawl
	for _, id := range w.listAll(ledger.Query{Limit: 100}) {
		crawls = append(crawls, must(w.catalog.Crawl(w.ctx, id)))
	}
	for _, prefix := range []string{"ended/", "catalog/"} {
		names, _ := w.objects(prefix)
		for _, name := range names {
			check(w.store.Delete(w.ctx, name))
		}
	}
	undo := kv.Txn{Then: []kv.Write{
		{Key: "retired/", Value: must(proto.Marshal(&wire.Retirement{Newest: crawls[0].ID, Reviewed: format == 7}))},
		{Key: "catalog/", Delete: true}, {Key: "retiring/" + crawls[0].ID, Value: []byte("a term")},
	}}
	for _, c := range crawls {
		if format == 2 {
			c.Spec.Headers = headers
			c.Record.Spec = must(json.Marshal(c.Spec))
			undo.Then = append(undo.Then, kv.Write{Key: "retry/" + c.ID, Delete: true})
		}
		const alphabet = "0123456789abcdefghijklmnopqrstuvwxyz"
		inverted := strings.Map(func(r rune) rune { return rune(alphabet[35-strings.IndexRune(alphabet, r)]) }, c.ID)
		key, digest := c.Record.State+"/"+inverted[:5]+"/"+inverted[5:], fmt.Sprintf("%x", sha256.Sum256([]byte(c.Record.Tenant)))[:32]
		objects := map[string][]byte{
			"all/" + key:                   pack.AppendChecksum(must(proto.Marshal(&wire.RetiredCrawl{Record: c.Record, Seeds: c.Spec.Seeds, Head: c.Head, Files: c.Files}))),
			"tenant/" + digest + "/" + key: nil,
		}
		if base := c.Spec.DedupAgainst; base != "" {
			objects["dependents/"+base+"/"+c.ID] = nil
		}
		if format == 7 {
			objects["soon/20000101/000000-"+digest+"-"+c.ID] = nil
			for name, data := range maps.Clone(objects) {
				objects["spare/"+name] = data
			}
			objects["everyone/"+key] = nil
		}
		for name, data := range objects {
			check(store.Write(w.ctx, w.store, "ended/"+name, data))
		}
	}
	_, _, err := w.client.Apply(w.ctx, []kv.Txn{undo})
	check(errors.Join(err, w.ledger.Sync(w.ctx, ledger.Latest)))
	w.forget()
}

func (w *world) oldObjects() []string {
	names, _ := w.objects("ended/")
	return slices.DeleteFunc(names, func(name string) bool {
		return strings.Contains(name, "/segments/") || strings.Contains(name, "/deleted/")
	})
}

// storeHas looks into the catalog's nodes too, which are compressed.
func (w *world) storeHas(text string) bool {
	names, _ := w.objects("")
	decompressor := must(zstd.NewReader(nil))
	defer decompressor.Close()
	return slices.ContainsFunc(names, func(name string) bool {
		data, _ := store.Read(w.ctx, w.store, name)
		plain, _ := decompressor.DecodeAll(data[:max(0, len(data)-4)], nil)
		return bytes.Contains(data, []byte(text)) || bytes.Contains(plain, []byte(text))
	})
}

func TestAnOlderCatalogGivesRightAnswersWhileLeadersThatFailMoveIt(t *testing.T) {
	for seed := range uint64(4) {
		simulate(t, seed, upkeep.Policy{KeepEnded: time.Second, Grace: time.Second, Shape: tiny()}, func(w *world) {
			var m model
			for range 60 {
				time.Sleep(time.Millisecond)
				m.step(w)
			}
			time.Sleep(time.Minute)
			var holders []*holder
			for _, c := range m {
				if c.state == crawl.Running {
					must(w.ledger.Cancel(w.ctx, ledger.OwnWork, c.id))
					c.state = crawl.Cancelled
				}
			}
			time.Sleep(2 * time.Hour)
			w.asOlderRelease([]int{2, 7}[seed%2], nil)
			r := w.startReader(0)
			r.view.SetHook(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: w.upTo(20 * time.Millisecond)} })
			w.client.SetFaults(ledgertest.Faults{Delay: 20 * time.Millisecond, LostRate: 0.1, LateRate: 0.1, LateBy: 3 * time.Second})
			w.shaky.SetHook(func(storetest.Call) (fault storetest.Fault) {
				if w.intN(300) == 0 {
					fault.Err, fault.Lands = storetest.ErrInjected, w.intN(2) == 0
				}
				return fault
			})
			for step := 0; step < 10 || ledger.View(w.ledger, (*rules.Catalog).Root).GetOld() != wire.OldRecords_OLD_GONE; step++ {
				if step > 2 && step%5 == 0 {
					w.elect()
				}
				if c := m[w.intN(len(m))]; !c.deleted && step%3 == 0 && step < 15 {
					check(w.delete(w.catalog, c.id))
					c.deleted = true
				}
				holders = nil
				for _, c := range m {
					if !c.deleted {
						holders = append(holders, c.holder)
					}
				}
				if err := m.check(w, r); err != nil || step > 1000 {
					w.Fatalf("seed %d, step %d: %v", seed, step, err)
				}
				w.checkChangingFiles(r.Catalog, func() []catalog.File { return w.filesByID(holders) })
				time.Sleep(w.upTo(time.Second))
			}
			w.shaky.SetHook(nil)
			time.Sleep(time.Minute)
			for range 20 {
				check(m.check(w, r))
			}
			if left := w.oldObjects(); len(left) > 0 {
				w.Errorf("seed %d: the store still has %v", seed, left)
			}
		})
	}
}

func TestAnOlderReleasesRetriesAreFoundAndItsHeadersEncryptedThoughTheStoreIsFullAtFirst(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second}, func(w *world) {
		lone, first := w.finish("library", "").id, w.finish("library", "").id
		retry, headers := w.finishRetry(first), crawl.Headers{"Authorization": "hunter2"}
		time.Sleep(time.Minute)
		w.asOlderRelease(2, headers)

		var hasRoom atomic.Bool
		w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put && !hasRoom.Load() {
				fault.Err = store.ErrFull
			}
			return fault
		})
		check(errors.Join(w.delete(w.catalog, lone), w.delete(w.catalog, first)))
		w.elect()
		if time.Sleep(time.Minute); w.hasFiles(lone) || !w.hasFiles(first) {
			w.Errorf("the crawl without a retry has files: %t; the one with a retry: %t", w.hasFiles(lone), w.hasFiles(first))
		}

		hasRoom.Store(true)
		time.Sleep(time.Minute)
		spec := w.ledger.Cipher().DecryptSpec(must(w.catalog.Crawl(w.ctx, retry)).Spec)
		if w.storeHas("hunter2") || !maps.Equal(spec.Headers, headers) {
			w.Errorf("the store has the password: %t; the crawl has the headers %v", w.storeHas("hunter2"), spec.Headers)
		}
	})
}

func TestAnOlderReleasesCrawlWhoseRecordIsMissingIsNamedUntilItIsRestoredOrDeleted(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second}, func(w *world) {
		var want []string
		for _, tenant := range []string{"library", "library", "neighbour", "museum"} {
			time.Sleep(time.Millisecond)
			want = slices.Insert(want, 0, w.finish(tenant, "").id)
		}
		time.Sleep(time.Minute)
		w.asOlderRelease(2, nil)
		records, _ := w.objects("ended/all/")
		sound := must(store.Read(w.ctx, w.store, records[3]))
		files, _ := w.objects(archive.Folder(want[0])) // so that only its mark shows that it ever was
		for _, name := range append(records, files...) {
			check(w.store.Delete(w.ctx, name))
		}
		w.elect()
		want = slices.Insert(want, 0, w.finish("library", "").id)
		time.Sleep(time.Minute)
		if got := w.listAll(ledger.Query{Limit: 2}); !slices.Equal(got, want) || len(w.unreadable("")) != 4 {
			w.Fatalf("it has %v, want %v; WASAPI names %v", got, want, w.unreadable(""))
		}
		check(store.Write(w.ctx, w.store, records[3], sound))
		for _, id := range want[1:4] {
			if _, err := w.catalog.CrawlOf(w.ctx, "", id); !errors.Is(err, pack.ErrDamaged) {
				w.Errorf("%s: %v", id, err)
			}
			if w.catalog.CheckRescuable(w.ctx, id) == nil {
				w.Error("a crawl without an entry is taken to need no other")
			}
			check(w.catalog.DeleteDamaged(w.ctx, ledger.OwnWork, id, []string{"library", "neighbour", "museum"}, false))
		}
		time.Sleep(2 * time.Hour)
		if got := w.listAll(ledger.Query{Limit: 2}); !slices.Equal(got, []string{want[0], want[4]}) || len(w.oldObjects()) > 0 {
			w.Errorf("in the end it has %v, and the store %v", got, w.oldObjects())
		}
	})
}

func TestCrawlsThatAnOlderReleaseDidNotChargeAreChargedOnce(t *testing.T) {
	for _, format := range []int{2, 7} {
		simulate(t, 1, upkeep.Policy{KeepEnded: time.Second}, func(w *world) {
			must(w.ledger.CreateTenant(w.ctx, "library", nil))
			run := func() string {
				h := w.submit("library", "")
				h.commit(0, wire.Ending_FINISH)
				time.Sleep(time.Minute)
				return h.id
			}
			first, _, _ := run(), run(), run()
			if w.asOlderRelease(format, nil); format == 2 {
				_, _, err := w.client.Apply(w.ctx, []kv.Txn{{Then: []kv.Write{{Key: "retired-bytes/library", Delete: true}}}})
				check(err)
			}
			check(w.catalog.Delete(w.ctx, ledger.OwnWork, must(w.catalog.Crawl(w.ctx, first))))
			for range 2 {
				w.elect()
				run()
				var want int64
				for _, id := range w.listAll(ledger.Query{Limit: 100}) {
					want += rules.ChargedBytes(must(w.catalog.Crawl(w.ctx, id)).Head)
				}
				if got := must(ledger.Read(w.ctx, w.ledger, ledger.Latest, func(s *rules.State) (ledger.Tenant, error) { return s.Accounts.Tenant("library") })).Bytes; got != want || want == 0 {
					t.Errorf("after format %d the tenant is charged %d bytes for %d", format, got, want)
				}
			}
		})
	}
}
