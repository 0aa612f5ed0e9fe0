package rules_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// A dividedBook has one running crawl, whose root and three parts have holders.
type dividedBook struct {
	*book
	id string
}

func newDividedBook(t *testing.T) dividedBook {
	b := newBook(t, 10)
	b.State = rules.NewState(rules.Config{MaxRunning: 10, Parts: 3})
	for _, lease := range []string{"a", "b", "c"} {
		b.do(b.renewal(lease))
	}
	id := b.submit("tenant")
	b.adoptOrphans()
	return dividedBook{b, id}
}

// partition names the root for zero.
func (b dividedBook) partition(n int) string {
	if n == 0 {
		return b.id
	}
	return string(wire.PartID(b.id, n))
}

// assignment returns what a partition's holder is told, or nil.
func (b dividedBook) assignment(n int) (*wire.Assignment, crawl.Spec) {
	reply, specs := b.Workers.Assignments(&wire.WatchRequest{Lease: b.Crawls.Holding(b.partition(n)).Lease}, b.env.Now)
	for i, a := range reply.Changed {
		if a.Crawl == b.partition(n) {
			return a, specs[i]
		}
	}
	return nil, crawl.Spec{}
}

// next returns a partition's commit of so many more pages.
func (b dividedBook) next(n int, pages int64, ending wire.Ending) *wire.Commit {
	a, _ := b.assignment(n)
	saved := a.Head.Position.Saved + pages
	to := &wire.Position{Sequence: a.Head.Position.Sequence + 1, Saved: saved, Discovered: saved, ArchiveBytes: a.Head.Position.ArchiveBytes + 100*pages, FrontierBytes: int64(min(n, 1)), Log: []*wire.Ref{{Object: "packs/log"}}}
	return &wire.Commit{Crawl: a.Crawl, Token: a.Head.Token, Version: a.Version, LimitVersion: a.LimitVersion, Generation: 1, Position: to, Ending: ending}
}

func (b dividedBook) committing(results []*wire.CommitResult, commits ...*wire.Commit) func(*rules.State, *rules.Tx) {
	lease := b.Crawls.Holding(commits[0].Crawl).Lease
	return func(s *rules.State, t *rules.Tx) { s.Workers.Commit(t, lease, commits, results, true) }
}

func (b dividedBook) commit(c *wire.Commit) *wire.CommitResult {
	results := make([]*wire.CommitResult, 1)
	b.do(b.committing(results, c))
	return results[0]
}

func (b dividedBook) edit(change func(*crawl.Spec)) error {
	txn, err := b.Decide(b.env, func(s *rules.State, t *rules.Tx) error {
		return s.Crawls.Edit(t, b.id, "", func(spec *crawl.Spec) error { change(spec); return nil })
	})
	if err == nil {
		b.write(txn)
	}
	return err
}

func TestPartsCoverTheBucketsOnDifferentWorkersAndUsersSeeOneCrawl(t *testing.T) {
	b := newDividedBook(t)
	end, workers := int32(0), map[string]bool{}
	for n := 1; n <= 3; n++ {
		a, _ := b.assignment(n)
		if a.Head.Buckets.First != end || !a.Run || len(a.Parts) != 3 {
			t.Fatalf("part %d has %v", n, a)
		}
		end, workers[a.Head.Holder] = a.Head.Buckets.End, true
		b.commit(b.next(n, 5, wire.Ending_KEEP))
		if _, err := b.Crawls.Get(a.Crawl); !errors.Is(err, rules.ErrNoCrawl) {
			t.Errorf("part %d can be read as a crawl: %v", n, err)
		}
	}
	b.commit(b.next(0, 10, wire.Ending_KEEP))
	listed, _, _, _ := b.Crawls.List(rules.Query{Limit: 10})
	if end != wire.AllBuckets || len(workers) != 3 || len(listed) != 1 || listed[0].Head.Position.Saved != 10 || len(b.Storage.Roots()) != 1 {
		t.Errorf("the parts end at %d on %v, and users see %v", end, workers, listed)
	}
	if saved, stored := b.Crawls.TakeNews().Saved, b.Storage.SealedBytes(); saved != 10 || stored != 3 {
		t.Errorf("%d pages are counted, and %d bytes of frontiers", saved, stored)
	}
}

func TestAPartsCommitConflictsWithAChangeOfItsCrawlButWithNoOtherCommit(t *testing.T) {
	b := newDividedBook(t)
	results := make([]*wire.CommitResult, 1)
	first, second := b.plan(b.committing(results, b.next(1, 1, wire.Ending_KEEP))), b.plan(b.committing(results, b.next(2, 1, wire.Ending_KEEP)))
	if b.commit(b.next(0, 0, wire.Ending_KEEP)); !b.write(first) {
		t.Error("the root's commit has held a part's up")
	}
	if b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, b.id)) }); b.write(second) {
		t.Error("a commit that was decided before the cancel has landed after it")
	}
	if !b.commit(b.next(3, 1, wire.Ending_KEEP)).Rejected || len(b.Workers.Orphans()) > 0 {
		t.Error("a part goes on after the cancel")
	}
}

func TestPartsFollowTheirCrawlsStateAndOnlyTheRootFinishesIt(t *testing.T) {
	b := newDividedBook(t)
	b.commit(b.next(1, 1, wire.Ending_FINISH))
	b.wantState(b.id, crawl.Running, "")
	pause := b.next(2, 0, wire.Ending_PAUSE)
	pause.Reason = "damaged"
	b.commit(pause)
	b.wantState(b.id, crawl.Paused, "damaged")
	for _, n := range []int{0, 1, 3} {
		if a, _ := b.assignment(n); a.Run {
			t.Errorf("partition %d is to run in a paused crawl", n)
		}
		b.commit(b.next(n, 1, wire.Ending_RELEASE))
	}
	if n := len(b.Workers.Orphans()); n > 0 {
		t.Fatalf("%d partitions of a paused crawl want holders", n)
	}
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Admit(t, func(a *rules.Admission) { b.check(a.Resume(b.id, "")) })
	})
	b.adoptOrphans()
	for n := range 4 {
		if a, _ := b.assignment(n); !a.GetRun() || a.Head.Token < 2 {
			t.Errorf("after the resume partition %d has %v", n, a)
		}
	}
	b.commit(b.next(0, 0, wire.Ending_FINISH))
	b.wantState(b.id, crawl.Finished, "")
}

func TestNoDecisionOnSeveralPartsWritesAKeyTwice(t *testing.T) {
	b := dividedBook{book: newBook(t, 10)}
	b.State = rules.NewState(rules.Config{MaxRunning: 10, Parts: 2})
	b.do(b.renewal("a"))
	b.id = b.submit("tenant")
	b.adoptOrphans()
	root, one, two := b.next(0, 0, wire.Ending_KEEP), b.next(1, 0, wire.Ending_PAUSE), b.next(2, 0, wire.Ending_PAUSE)
	results := make([]*wire.CommitResult, 2)
	for i, decide := range []func(*rules.State, *rules.Tx){
		b.committing(results, root, one), b.committing(results, one, root), b.committing(results, one, two),
		func(s *rules.State, t *rules.Tx) {
			s.Workers.Accuse(t, &wire.AccuseRequest{Death: "d", Crawls: []string{two.Crawl, root.Crawl, one.Crawl}})
		},
	} {
		var keys []string
		for _, w := range b.plan(decide).Then {
			keys = append(keys, w.Key)
		}
		if slices.Sort(keys); len(keys) < 2 || len(slices.Compact(slices.Clone(keys))) < len(keys) {
			t.Errorf("decision %d writes %v", i, keys)
		}
	}
}

func TestALowerMaxPagesCountsUnadoptedPagesAndVoidsGrants(t *testing.T) {
	b := newDividedBook(t)
	limit := func(pages int64) error { return b.edit(func(spec *crawl.Spec) { spec.Limits.MaxPages = &pages }) }
	b.check(limit(100))
	b.commit(b.next(1, 20, wire.Ending_KEEP))
	b.commit(b.next(2, 20, wire.Ending_KEEP))
	if _, refused := errors.AsType[*rules.BoundError](limit(39)); !refused {
		t.Error("max_pages has been lowered below what the parts have committed")
	}
	granted := b.next(3, 20, wire.Ending_KEEP)
	if b.check(limit(200)); b.commit(granted).Rejected {
		t.Error("a higher limit has voided a grant")
	}
	granted = b.next(3, 20, wire.Ending_KEEP)
	if b.check(limit(70)); !b.commit(granted).Rejected || b.commit(b.next(3, 10, wire.Ending_KEEP)).Rejected {
		t.Error("only the pages that are granted under the lower limit should be taken")
	}
}

func TestADividedCrawlTakesAMaxSlotsOfOne(t *testing.T) {
	b := newDividedBook(t)
	b.check(b.edit(func(spec *crawl.Spec) { spec.Limits.MaxSlots = new(1) }))
	if _, spec := b.assignment(3); *spec.Limits.MaxSlots != 1 {
		t.Errorf("a part is told of %d", *spec.Limits.MaxSlots)
	}
}

func TestAPartsNewHolderIsShownOnlyWithAllThatTheLastOneCommitted(t *testing.T) {
	b := newDividedBook(t)
	for range 20 {
		b.commit(b.next(1, 1, wire.Ending_RELEASE))
	}
	for pages := range int64(21) {
		adoption := b.next(0, min(pages, 1), wire.Ending_KEEP)
		adoption.Position.AdoptedBytes = map[int32]int64{1: 100 * pages}
		b.commit(adoption)
		want := min(pages+1, 8)
		if pages == 20 {
			want = 21
		}
		if shown := b.Crawls.ShownParts(b.crawl(b.id))[0]; shown.Token != want || (shown.Worker != "") != (pages == 20) {
			t.Errorf("with the pages of %d holders, the part is shown as %+v", pages, shown)
		}
	}
}

func TestAPartsLogIsHeldUntilTheRootsIsDropped(t *testing.T) {
	b := newDividedBook(t)
	b.commit(b.next(2, 1, wire.Ending_KEEP))
	if trail := b.Storage.TakeTrail(t); len(trail.Heads) != 1 || trail.Heads[b.partition(2)] == nil || len(b.Storage.Roots()[0].Parts) != 3 {
		t.Fatalf("the collector knows of %v", trail.Heads)
	}
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, b.id)) })
	if due := b.Catalog.Retirable(b.env.Now, rules.Retention{}, 10); len(due) > 0 {
		t.Fatal("the crawl may retire before its parts are gone")
	}
	b.do(func(s *rules.State, t *rules.Tx) { s.Storage.DropLog(t, b.id) })
	trail := b.Storage.TakeTrail(t)
	parts := b.Crawls.ShownParts(b.crawl(b.id))
	if trail.Crawls[b.partition(2)] == nil || len(trail.Heads) > 0 || len(parts) != 3 || parts[1].Token != 1 || b.Storage.SealedBytes() != 0 {
		t.Errorf("the trail is %v, and the parts are shown as %v", trail, parts)
	}
	if due := b.Catalog.Retirable(b.env.Now, rules.Retention{}, 10); len(due) != 1 || len(b.Workers.Orphans()) > 0 {
		t.Errorf("%d crawls may retire", len(due))
	}
}

func TestADeletedCrawlLeavesNoPartBehind(t *testing.T) {
	b := newDividedBook(t)
	b.commit(b.next(2, 1, wire.Ending_KEEP))
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, b.id)) })
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Catalog.Delete(t, b.crawl(b.id), 0)) })
	for n := range 4 {
		if _, left := b.entries["head/"+b.partition(n)]; left {
			t.Errorf("partition %d has a head", n)
		}
	}
	if b.Crawls.Has(b.id) || len(b.Storage.Roots()) > 0 || b.Storage.SealedBytes() != 0 || b.Workers.Cluster().Workers[0].Partitions > 0 {
		t.Error("the state still has some of the crawl")
	}
}

func TestNoHolderOfADividedCrawlOutlastsARestore(t *testing.T) {
	b := newDividedBook(t)
	values := map[string][]byte{}
	for n := range 4 {
		b.commit(b.next(n, 1, wire.Ending_KEEP))
	}
	for key, e := range b.entries {
		values[key] = e.Value
	}
	b.check(rules.PrepareHeads(values, 2))
	restored := dividedBook{newBook(t, 10), b.id}
	var load kv.Txn
	for key, value := range values { // in any order
		load.Then = append(load.Then, kv.Write{Key: key, Value: value})
	}
	restored.write(load)
	for n := range 4 {
		before, _ := b.assignment(n)
		after, _ := restored.assignment(n)
		if after.Head.Token <= before.Head.Token || !proto.Equal(after.Head.Position, before.Head.Position) {
			t.Errorf("partition %d had %v, and has %v", n, before.Head, after.Head)
		}
	}
	if restored.Storage.SealedBytes() != b.Storage.SealedBytes() {
		t.Errorf("it is charged %d bytes, and was %d", restored.Storage.SealedBytes(), b.Storage.SealedBytes())
	}
}

func TestACrawlBeginsDividedIfItsListHasOverAHundredThousandDomains(t *testing.T) {
	for _, c := range []struct {
		workers, parts int
		seeds, domains int64
		maxSlots       *int
	}{
		{12, 0, 5e6, 100_000, nil}, {12, 6, 100_001, 100_001, nil}, {1, 2, 200_000, 200_000, nil}, {12, 20, 20e6, 500_000, nil},
		{300, 64, 200_000, 200_000, nil}, {12, 0, 200_000, 200_000, new(100)},
	} {
		b := newBook(t, 10)
		for i := range c.workers {
			b.do(b.renewal(fmt.Sprint("w", i)))
		}
		list, err := proto.Marshal(&wire.SeedListRecord{Expires: 1, Seeds: c.seeds, Domains: c.domains, First: "http://a.example/"})
		b.check(err)
		b.write(kv.Txn{Then: []kv.Write{{Key: "list/list", Value: list}}})
		b.do(func(s *rules.State, t *rules.Tx) {
			s.Admit(t, func(a *rules.Admission) {
				spec := crawl.DefaultSpec()
				spec.Limits.MaxSlots = c.maxSlots
				_, err := a.Submit(rules.Submission{ID: "giant", Spec: spec, SeedList: "list"})
				b.check(err)
			})
		})
		if parts := len(b.Crawls.Holdings("giant")) - 1; parts != c.parts {
			t.Errorf("%+v: it has %d parts", c, parts)
		}
	}
}
