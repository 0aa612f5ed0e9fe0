package upkeep_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
)

// A library is one tenant's collections, and what each should hold.
type library struct {
	*world
	tenant  string
	indexes *archive.Index
	in      map[string]string   // by crawl: its collection, or ""
	urls    map[string][]string // by crawl
}

func (w *world) library(tenant string, collections ...string) *library {
	l := &library{w, tenant, archive.NewIndex(w.store, 1<<20), map[string]string{}, map[string][]string{}}
	for _, name := range collections {
		l.create(name)
	}
	return l
}

func (l *library) create(name string) {
	must(l.ledger.CreateCollection(l.ctx, ledger.OwnWork, &wire.CollectionRecord{Tenant: l.tenant, Name: name}, ""))
}

func (l *library) collection(name string) ledger.Collection {
	return must(ledger.Read(l.ctx, l.ledger, ledger.Latest, func(s *rules.State) (ledger.Collection, error) { return s.Collections.Get(l.tenant, name) }))
}

// crawl saves a byte for each of some pages. Crawls have many of their URLs in common.
func (l *library) crawl(name string, pages int, ending wire.Ending) string {
	spec := crawl.DefaultSpec()
	spec.Seeds, spec.Collection = []string{"http://news.test/"}, name
	c := must(l.ledger.Submit(l.ctx, l.tenant, spec, ""))
	run, first := pack.Run{Records: make([]byte, pages)}, l.intN(20)
	for i := range pages {
		e := index.Entry{URL: fmt.Sprint("http://news.test/", first+i), Time: time.Now(), Status: 200, MIME: "text/html", Length: 1}
		run.Entries, l.urls[c.ID] = e.Append(run.Entries), append(l.urls[c.ID], e.URL)
	}
	object := l.newName()
	writer, generation := pack.NewWriter(object), pack.Generation(object)
	spans := writer.Records([]pack.Run{run})
	log := writer.Section(must(proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{{Sequence: 1, Spans: spans}}})))
	check(writer.Upload(l.ctx, l.store))
	position := &wire.Position{
		Sequence: 1, ArchiveBytes: int64(pages), Saved: int64(pages), Discovered: int64(pages), Spans: 1, Log: []*wire.Ref{log}, OldestGeneration: generation, NewestGeneration: generation,
	}
	commit := &wire.Commit{Crawl: c.ID, Token: c.Head.Token, Version: c.Record.Version, Position: position, Generation: generation, Ending: ending}
	must(l.ledger.Commit(l.ctx, &wire.CommitRequest{Lease: lease, Commits: []*wire.Commit{commit}}))
	if ending == wire.Ending_KEEP {
		must(l.ledger.Cancel(l.ctx, ledger.OwnWork, c.ID))
	}
	l.in[c.ID] = name
	return c.ID
}

func (l *library) move(id, to string) {
	check(l.catalog.Relabel(l.ctx, ledger.OwnWork, must(l.catalog.Crawl(l.ctx, id)), "", func(spec *crawl.Spec) error {
		spec.Collection, spec.Name = to, "in-"+to
		return nil
	}))
	l.in[id] = to
}

func (l *library) remove(id string) {
	check(l.catalog.Delete(l.ctx, ledger.OwnWork, must(l.catalog.Crawl(l.ctx, id))))
	delete(l.in, id)
}

func (l *library) reader(name string) *collection.Reader {
	record := l.collection(name).Record
	locate := func(ctx context.Context, damaged string) (*wire.CollectionManifest, error) {
		return l.ledger.LocateCollection(ctx, ledger.Latest, record, damaged)
	}
	return collection.NewReader(l.indexes, locate, func(id string) archive.Source { return (&holder{world: l.world, id: id}).manifest }, 0)
}

// audit compares all that can be asked of a collection with what it should hold.
func (l *library) audit(name string) error {
	var crawls, want, captures, listed []string
	for id, in := range l.in {
		if in == name {
			crawls = append(crawls, id)
			for _, url := range l.urls[id] {
				want = append(want, url+" "+id)
			}
		}
	}
	ctx, cancel := context.WithTimeout(l.ctx, time.Hour)
	defer cancel()
	for c, err := range l.reader(name).Scan(ctx, index.ByURL, index.ByURL+"~", l.intN(2) == 0) {
		if err != nil {
			return err
		}
		captures = append(captures, c.URL+" "+c.Crawl)
	}
	c := l.collection(name)
	for page := (catalog.Page{Next: "~"}); page.Next != ""; {
		page = must(l.catalog.Search(l.ctx, ledger.Query{Tenant: l.tenant, Limit: 7, Before: strings.Trim(page.Next, "~")}, catalog.Filter{Collection: c.Record.Id}))
		for _, found := range page.Crawls {
			listed = append(listed, found.ID+strings.TrimPrefix(name, found.Spec.Collection))
		}
	}
	for _, list := range [][]string{crawls, want, captures, listed} {
		slices.Sort(list)
	}
	switch {
	case !slices.Equal(captures, want):
		return fmt.Errorf("%s has %d captures, which are not the %d of its crawls", name, len(captures), len(want))
	case !slices.Equal(listed, crawls):
		return fmt.Errorf("%s lists %v, and has %v", name, listed, crawls)
	case c.Crawls != int64(len(crawls)) || c.Bytes != int64(len(want)):
		return fmt.Errorf("%s counts %d crawls and %d bytes, and has %d and %d", name, c.Crawls, c.Bytes, len(crawls), len(want))
	}
	return nil
}

func (l *library) parts(name string) int {
	index := must(ledger.Ask2(l.ledger, (*rules.Collections).Index, l.collection(name).Record.Id))
	return len(index.Tables) + len(index.Memberships)
}

func (l *library) await(what string, happened func() bool) {
	l.Helper()
	for deadline := time.Now().Add(12 * time.Hour); !happened(); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			l.Fatalf("it never happened that %s", what)
		}
	}
}

// act does what a user might, or what might happen to the leader.
func (l *library) act(names []string) {
	ids, name := slices.Sorted(maps.Keys(l.in)), names[l.intN(len(names))]
	switch dice := l.intN(100); {
	case dice < 50 || len(ids) == 0:
		l.crawl(name, 1+l.intN(1+l.intN(1+l.intN(3000))), []wire.Ending{wire.Ending_FINISH, wire.Ending_KEEP}[l.intN(5)/4])
	case dice < 80:
		l.move(ids[l.intN(len(ids))], append(names, "")[l.intN(len(names)+1)])
	case dice < 94:
		l.remove(ids[l.intN(len(ids))])
	case dice < 99:
		l.elect()
	default:
		doomed := l.collection(name).Record
		check(l.ledger.Update(l.ctx, ledger.OwnWork, func(s *rules.State, t *rules.Tx) error { return s.Collections.Delete(t, doomed) }))
		for _, id := range ids {
			l.in[id] = strings.TrimPrefix(l.in[id], name)
		}
		l.create(name)
	}
}

func TestACollectionHasTheCapturesOfItsCrawlsAfterEveryChangeAndLeavesNoGarbage(t *testing.T) {
	seeds := 1
	if long.Wanted() {
		seeds = 6
	}
	for seed := range uint64(seeds) {
		simulate(t, seed, upkeep.Policy{KeepEnded: 5 * time.Second, MaxEnded: 10, CollectEvery: 15 * time.Second, Grace: 30 * time.Second}, func(w *world) {
			names := []string{"news", "votes"}
			l := w.library("library", names...)
			w.client.SetFaults(ledgertest.Faults{Delay: 50 * time.Millisecond, WatchDelay: 100 * time.Millisecond, FailRate: 0.03, LostRate: 0.05, LateRate: 0.05, LateBy: 5 * time.Second})
			w.shaky.SetHook(func(storetest.Call) storetest.Fault {
				if w.intN(60) == 0 {
					return storetest.Fault{Err: storetest.ErrInjected, Lands: w.intN(2) == 0}
				}
				return storetest.Fault{Delay: w.upTo(200 * time.Millisecond)}
			})
			merged := false
			for step := range 150 {
				l.act(names)
				time.Sleep(w.upTo(1 + w.upTo(3*time.Second)))
				if err := cmp.Or(l.audit("news"), l.audit("votes")); err != nil {
					w.Fatalf("seed %d, step %d: %v", seed, step, err)
				}
				tables, _ := w.objects("collections/")
				merged = merged || len(tables) > 0
			}
			if !merged {
				w.Errorf("seed %d: nothing was merged", seed)
			}
			w.client.SetFaults(ledgertest.Faults{})
			w.shaky.SetHook(nil)
			l.await("the catalog has all labels", func() bool {
				return len(ledger.Ask(w.ledger, (*rules.Collections).Labels, "")) == 0
			})
			check(cmp.Or(l.audit("news"), l.audit("votes")))
			doomed := l.collection("news").Record
			check(w.ledger.Update(w.ctx, ledger.OwnWork, func(s *rules.State, tx *rules.Tx) error { return s.Collections.Delete(tx, doomed) }))
			for id := range l.in {
				l.remove(id)
			}
			l.await("all tables are deleted", func() bool {
				tables, _ := w.objects("collections/")
				return len(tables)+l.parts("votes") == 0
			})
		})
	}
}

func TestALookupReadsFewPartsHoweverManyCrawlsThereAre(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, Grace: time.Minute}, func(w *world) {
		l := w.library("library", "news")
		for range 200 {
			l.crawl("news", 200, wire.Ending_FINISH)
			time.Sleep(200 * time.Millisecond)
		}
		l.await("three levels have three parts at most", func() bool { return l.parts("news") <= 9 })
		var reads atomic.Int64
		l.indexes = archive.NewIndex(w.store.View(func(storetest.Call) storetest.Fault { reads.Add(1); return storetest.Fault{} }), 1<<24)
		if found := must(l.reader("news").Latest(w.ctx, []string{"http://news.test/100"}, nil)); found[0].Crawl != slices.Max(slices.Collect(maps.Keys(l.in))) || reads.Load() > 3*9 {
			w.Errorf("%d reads found %+v", reads.Load(), found)
		}
	})
}

func TestADamagedIndexIsMadeAgainFromTheCrawls(t *testing.T) {
	for name, damage := range map[string]func(w *world, table string){
		"lost": func(w *world, table string) { check(w.store.Delete(w.ctx, table)) },
		"garbled": func(w *world, table string) {
			_, size := w.objects(table)
			w.store.Corrupt(table, size*2/3)
		},
	} {
		simulate(t, 1, upkeep.Policy{KeepEnded: time.Hour, MaxEnded: 50, Grace: time.Minute}, func(w *world) {
			l := w.library("library", "news", "votes")
			var ids []string
			for i := range 600 {
				ids = append(ids, l.crawl([]string{"news", "news", "votes", ""}[i%4], 30, wire.Ending_FINISH))
			}
			l.await("most have retired and been merged", func() bool {
				return !ledger.Ask(w.ledger, (*rules.Crawls).Has, ids[0]) && l.parts("news") < 9
			})
			tables, _ := w.objects("collections/")
			for _, table := range tables {
				damage(w, table)
			}
			for i := range 20 {
				l.move(ids[i*30+l.intN(15)], []string{"news", "votes"}[i%2])
				l.remove(ids[i*30+15+l.intN(15)])
				if err := l.audit("news"); err != nil {
					w.Fatalf("%s: %v", name, err)
				}
			}
		})
	}
}

func TestOneTenantsStalledMergesHoldUpNoOthers(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Hour, MaxEnded: 1000, Grace: time.Minute}, func(w *world) {
		greedy, small := w.library("greedy"), w.library("small", "news")
		own := small.collection("news").Record.Id
		var stalled atomic.Int64
		w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put && strings.HasPrefix(call.Name, "collections/") && !strings.Contains(call.Name, own) {
				stalled.Add(1)
				fault.Delay = 24 * time.Hour
			}
			return fault
		})
		for i := range 40 * 4 {
			if i%4 == 0 {
				greedy.create(fmt.Sprint(i / 4))
			}
			greedy.crawl(fmt.Sprint(i/4), 1, wire.Ending_FINISH)
		}
		small.await("a merge stalls", func() bool { return stalled.Load() > 0 })
		for range 8 {
			small.crawl("news", 1, wire.Ending_FINISH)
		}
		began := time.Now()
		small.await("the other's crawls are merged", func() bool { return small.parts("news") == 1 })
		if took := time.Since(began); took > 5*time.Second || greedy.audit("0") != nil {
			w.Errorf("that took %v; the stalled collection: %v", took, greedy.audit("0"))
		}
	})
}

func TestARetiredCrawlThatIsMovedAndDeletedAtOnceIsInNoCollection(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, Grace: time.Minute}, func(w *world) {
		l := w.library("library", "news", "votes")
		id := l.crawl("news", 3, wire.Ending_FINISH)
		l.await("it retires", func() bool { return !ledger.Ask(w.ledger, (*rules.Crawls).Has, id) })
		stale := must(w.catalog.Crawl(w.ctx, id))
		l.move(id, "votes")
		l.await("the catalog has its labels", func() bool {
			return len(ledger.Ask(w.ledger, (*rules.Collections).Labels, "")) == 0
		})
		check(w.catalog.Delete(w.ctx, ledger.OwnWork, stale))
		delete(l.in, id)
		check(cmp.Or(l.audit("news"), l.audit("votes")))
	})
}

func TestAnOlderReleasesCrawlsJoinACollectionBeforeTheirRecordsHaveMoved(t *testing.T) {
	for _, format := range []int{2, 7} {
		simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, Grace: time.Second}, func(w *world) {
			l := w.library("library", "news")
			for range 5 {
				id := l.crawl("", 3, wire.Ending_FINISH)
				l.await("it retires", func() bool { return !ledger.Ask(w.ledger, (*rules.Crawls).Has, id) })
			}
			w.asOlderRelease(format, nil)
			for id := range l.in {
				l.move(id, "news")
				check(l.audit("news"))
			}
			w.elect()
			l.await("the catalog has the labels", func() bool {
				check(l.audit("news"))
				return len(ledger.Ask(w.ledger, (*rules.Collections).Labels, "")) == 0
			})
			if page := must(w.catalog.Search(w.ctx, ledger.Query{Limit: 10}, catalog.Filter{Name: "IN-news"})); len(page.Crawls) != 5 || l.audit("news") != nil {
				w.Errorf("format %d: %d crawls have the new name: %v", format, len(page.Crawls), l.audit("news"))
			}
		})
	}
}

func TestATableOfFormat14IsMadeAgainOnlyIfItMayLackCaptures(t *testing.T) {
	simulate(t, 1, upkeep.Policy{KeepEnded: time.Second, Grace: time.Minute}, func(w *world) {
		l := w.library("library", "sound", "misread")
		tablesOf := func(name string) []*wire.CollectionTable {
			return must(ledger.Ask2(l.ledger, (*rules.Collections).Index, l.collection(name).Record.Id)).Tables
		}
		for _, name := range []string{"sound", "misread"} {
			for range 4 {
				l.crawl(name, 10, wire.Ending_FINISH)
			}
			l.await("the crawls are merged", func() bool { return len(tablesOf(name)) == 1 && l.parts(name) == 1 })
			before := tablesOf(name)
			earlier := proto.CloneOf(before[0])
			if earlier.ReadWhole = false; name == "misread" { // Its only row is one of an inner block, with the first member's key.
				first := index.Row{Key: index.NumberKey("A", 0), Value: "\x08\x00\x02\x04\x06\x00"}
				writer := index.NewWriter(l.ctx, l.store, earlier.Name+"x", func(work func()) { work() })
				earlier.Root = must(writer.Write(index.From([]index.Row{first}, "A")))
			}
			change := rules.IndexChange{Collection: l.collection(name).Record, Before: before, After: []*wire.CollectionTable{earlier}}
			check(l.term.Load().Update(l.ctx, func(s *rules.State, tx *rules.Tx) { s.Collections.ChangeIndex(tx, change) }))
			l.await("it has been seen to", func() bool { return len(tablesOf(name)) == 1 && tablesOf(name)[0].ReadWhole })
			if isKept := tablesOf(name)[0].Name == earlier.Name; isKept != (name == "sound") {
				t.Errorf("the %s table is kept: %v", name, isKept)
			}
			check(l.audit(name))
		}
	})
}
