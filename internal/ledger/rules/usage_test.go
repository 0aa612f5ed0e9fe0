package rules_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func (b *book) usage(tenant string) []*wire.UsageRow {
	return rules.SumUsage(b.Usage.Of(tenant, "", "9999-12", b.env.Now))
}

// pages returns a tenant's, by month and collection.
func (b *book) pages(tenant string) map[string]int64 {
	pages := map[string]int64{}
	for _, row := range b.usage(tenant) {
		if w := row.Work; w.ArchiveBytes != 100*w.Saved {
			b.Fatalf("the bytes do not go with the pages: %v", row)
		} else if w.Saved != 0 {
			pages[row.Month+"/"+row.Collection] = w.Saved
		}
	}
	return pages
}

func (b *book) bookUsage(tenant string) kv.Txn {
	return b.plan(func(s *rules.State, t *rules.Tx) { s.Usage.Book(t, tenant) })
}

func (b *book) makeCollections(names ...string) {
	for _, name := range names {
		b.do(func(s *rules.State, t *rules.Tx) {
			b.check(s.Collections.Create(t, &wire.CollectionRecord{Id: "id-" + name, Tenant: "tenant", Name: name}, ""))
		})
	}
}

func TestEachPageCountsOnceForItsMonthAndCollectionWhateverBecomesOfItsCrawl(t *testing.T) {
	for seed := range uint64(20) {
		b, random := newBook(t, 100), rand.New(rand.NewPCG(seed, 0))
		b.do(b.renewal("a"))
		b.makeCollections("news", "blogs")
		want, running, ended, late := map[string]int64{}, []dividedBook{}, []string{}, []kv.Txn{}
		again := func(txn kv.Txn) { b.write(txn); late = append(late, txn) }
		for range 300 {
			switch step, i := random.IntN(12), random.IntN(max(1, len(running))); {
			case step == 0 || len(running) == 0:
				running = append(running, dividedBook{b, b.submit("tenant")})
				b.adoptOrphans()
			case step < 5:
				c, pages := running[i], 1+random.Int64N(9)
				txn := b.plan(c.committing(make([]*wire.CommitResult, 1), c.next(0, pages, wire.Ending_KEEP)))
				if again(txn); len(txn.Then) != 2 {
					t.Fatalf("a commit writes more than its head and its renewal: %v", txn.Then)
				}
				want[b.env.Now.UTC().Format(rules.MonthLayout)+"/"+b.crawl(c.id).Spec.Collection] += pages
			case step == 5:
				b.check(running[i].edit(func(spec *crawl.Spec) { spec.Collection = []string{"news", "blogs", ""}[random.IntN(3)] }))
			case step == 6:
				b.env.Now = b.env.Now.Add(time.Duration(random.IntN(40*24)) * time.Hour)
				b.do(func(s *rules.State, t *rules.Tx) { s.Workers.Commit(t, "a", nil, nil, true) })
			case step == 7:
				b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, running[i].id)) })
				ended, running = append(ended, running[i].id), slices.Delete(running, i, i+1)
			case step == 8 && len(ended) > 0:
				retire := b.plan(func(s *rules.State, t *rules.Tx) { s.Catalog.Retire(t, ended[:1]) })
				remove := b.plan(func(s *rules.State, t *rules.Tx) {
					b.check(s.Catalog.Delete(t, b.crawl(ended[0]), s.Catalog.LastRetirement()))
				})
				first := random.IntN(2)
				again([]kv.Txn{retire, remove}[first])
				again([]kv.Txn{retire, remove}[1-first])
				ended = ended[1:]
			case step == 9:
				again(b.bookUsage("tenant"))
			case step == 10 && len(late) > 0:
				b.write(late[random.IntN(len(late))])
			case step == 11:
				load, err := b.PrepareLoad(slices.Collect(maps.Values(b.entries)), b.revision)
				b.check(err)
				load(b.env.Now)
			}
			if got := b.pages("tenant"); !maps.Equal(got, want) {
				t.Fatalf("seed %d: the usage is %v, want %v", seed, got, want)
			}
		}
	}
}

func TestADividedCrawlCountsWhatItsRootHasAdopted(t *testing.T) {
	b := dividedBook{book: newBook(t, 10)}
	b.do(b.renewal("a"))
	b.do(b.renewal("b"))
	b.id = b.submit("tenant")
	b.commit(b.splitting(0))
	b.commit(b.next(1, 7, wire.Ending_KEEP))
	before := b.pages("tenant")
	b.commit(b.next(0, 7, wire.Ending_KEEP))
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, b.id)) })
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Catalog.Delete(t, b.crawl(b.id), 0)) })
	if after := b.pages("tenant"); before["2001-09/"] != 5 || after["2001-09/"] != 12 {
		t.Errorf("the usage is %v, and then %v", before, after)
	}
}

func TestNeitherMovesNorClocksMakeAHeadGrowWithoutBound(t *testing.T) {
	b := dividedBook{book: newBook(t, 10)}
	b.do(b.renewal("a"))
	b.makeCollections("c0", "c1")
	b.id = b.submit("tenant")
	began := b.env.Now
	for i := range 50 {
		b.check(b.edit(func(spec *crawl.Spec) { spec.Collection = fmt.Sprint("c", i%2) }))
		lead := time.Duration(i%3) * 1000 * time.Hour
		b.env.Now, b.env.ClockLead = began.Add(lead-time.Duration(i%2)*1000*time.Hour), lead
		b.commit(b.next(0, 1, wire.Ending_KEEP))
	}
	if periods, pages := b.crawl(b.id).Head.Periods, b.pages("tenant"); len(periods) > 8 || pages["2001-09/c0"]+pages["2001-09/c1"] != 50 {
		t.Errorf("the head has %d periods, and the usage is %v", len(periods), pages)
	}
}

func TestStorageCountsUntilItIsDeletedAndAnIdleTenantCostsNoWrite(t *testing.T) {
	const day = 24 * time.Hour
	b := dividedBook{book: newBook(t, 10)}
	b.env.Now = time.Date(2027, 1, 30, 0, 0, 0, 0, time.UTC)
	b.do(b.renewal("a"))
	b.makeCollections("news")
	other := dividedBook{b.book, b.submit("tenant")}
	other.commit(other.next(0, 1, wire.Ending_KEEP))
	other.check(other.edit(func(spec *crawl.Spec) { spec.Collection = "news" }))
	b.id = b.submit("tenant")
	b.commit(b.next(0, 10, wire.Ending_KEEP))
	b.write(b.bookUsage("tenant"))
	b.env.Now = b.env.Now.Add(5 * day)
	if idle := b.bookUsage("tenant"); len(idle.If)+len(idle.Then) > 0 {
		t.Errorf("an idle tenant costs %v", idle)
	}
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, b.id)) })
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Catalog.Delete(t, b.crawl(b.id), 0)) })
	b.write(b.bookUsage("tenant"))
	b.env.Now = b.env.Now.Add(30 * day)
	got := map[string]float64{}
	for _, row := range b.usage("tenant") {
		got[row.Month+"/"+row.Collection] = math.Round(row.ByteSeconds / day.Seconds())
	}
	if want := map[string]float64{"2027-01/": 2000, "2027-01/news": 200, "2027-02/": 3000, "2027-02/news": 2800, "2027-03/news": 500}; !maps.Equal(got, want) {
		t.Errorf("the byte-days are %v, want %v", got, want)
	}
}

func TestACrawlOfAnEarlierFormatCountsOnceForTheMonthInWhichItWasMade(t *testing.T) {
	b := dividedBook{book: newBook(t, 10)}
	b.do(b.renewal("a"))
	var ids []string
	for range 2 {
		b.id = b.submit("tenant")
		b.commit(b.next(0, 10, wire.Ending_KEEP))
		head := proto.CloneOf(b.crawl(b.id).Head)
		head.Periods, ids = nil, append(ids, b.id)
		value, _ := proto.Marshal(head)
		b.write(kv.Txn{Then: []kv.Write{{Key: "head/" + b.id, Value: value}}})
	}
	longRetired := b.crawl(ids[0])
	b.env.Now = b.env.Now.AddDate(0, 2, 0)
	b.commit(b.next(0, 1, wire.Ending_KEEP))
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, ids[0])) })
	entry := b.entries["head/"+ids[0]]
	var head wire.Head
	b.check(proto.Unmarshal(entry.Value, &head))
	head.Position.Log = nil
	value, _ := proto.Marshal(&head)
	b.write(kv.Txn{Then: []kv.Write{{Key: entry.Key, Value: value}}})
	due := b.Catalog.Retirable(b.env.Now.Add(time.Hour), rules.Retention{}, 10)
	b.do(func(s *rules.State, t *rules.Tx) { s.Catalog.Retire(t, ids[:1]) })
	inCatalog := []rules.Crawl{longRetired, {Record: due[0].Record, Head: due[0].Head}, {ID: "damaged"}}
	for range 2 {
		b.do(func(s *rules.State, t *rules.Tx) {
			s.Usage.BookEarlier(t, nil, &wire.EarlierUsage{Done: true}, inCatalog)
		})
	}
	if got, want := b.pages("tenant"), map[string]int64{"2001-09/": 30, "2001-11/": 1}; !maps.Equal(got, want) {
		t.Errorf("the usage is %v, want %v", got, want)
	}
}

func TestACallLeavesOneRowHoweverManyTransactionsItTakes(t *testing.T) {
	b := newBook(t, 10)
	b.do(b.renewal("a"))
	id, deed := b.submit("tenant"), rules.NewDeed(&wire.AuditRow{Who: "operator"})
	audited := func(decide func(*rules.State, *rules.Tx) error) kv.Txn {
		return b.plan(func(s *rules.State, t *rules.Tx) {
			b.check(s.Audited(t, deed, "operator", func() error { return decide(s, t) }))
		})
	}
	if idle := audited(func(*rules.State, *rules.Tx) error { return nil }); len(idle.Then) > 0 {
		t.Errorf("a call that changes nothing writes %v", idle.Then)
	}
	b.write(audited(func(s *rules.State, t *rules.Tx) error { return s.Crawls.Suspend(t, id, "") }))
	first := b.Audit.Due(b.env.Now.Add(1))[0]
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Audit.Forget(t, first, &wire.AuditLink{Digest: 1}, &wire.AuditLink{Digest: 2})
	})
	if b.Audit.Link(first[0].Tenant) != nil {
		t.Error("a link has been noted that does not follow the last")
	}
	b.do(func(s *rules.State, t *rules.Tx) { s.Audit.Forget(t, first, nil, &wire.AuditLink{Digest: 1}) })
	if slices.ContainsFunc(slices.Collect(maps.Keys(b.entries)), func(key string) bool { return strings.HasPrefix(key, "audit/") }) {
		t.Error("a row that has moved is still in the ledger")
	}
	b.env.Now = b.env.Now.Add(time.Hour)
	b.write(audited(func(s *rules.State, t *rules.Tx) error { return s.Crawls.Cancel(t, id) }))
	rows := b.Audit.Newest("tenant", "", 5, func(*wire.AuditRow) bool { return true })
	if len(first) != 1 || len(rows) != 1 || !proto.Equal(rows[0], first[0]) || rows[0].Subject != "crawls/"+id {
		t.Errorf("the rows are %v, and then %v", first, rows)
	}
}
