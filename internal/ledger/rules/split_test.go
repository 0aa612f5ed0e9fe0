package rules_test

import (
	"cmp"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// splitting returns a partition's commit of five more pages, after which half of it is to stay with its holder.
func (b dividedBook) splitting(n int) *wire.Commit {
	c := b.next(n, 5, wire.Ending_RELEASE)
	c.Split, c.Successor = true, b.Crawls.Holding(c.Crawl).Lease
	return c
}

// wantCover checks that each bucket has one part, and that the parts count so many pages.
func (b dividedBook) wantCover(parts int, saved int64) {
	b.Helper()
	heads := b.Storage.Roots()[0].Parts
	slices.SortFunc(heads, func(x, y *wire.Head) int { return cmp.Compare(x.Buckets.First, y.Buckets.First) })
	end := int32(0)
	for _, head := range heads {
		if head.Buckets.First != end || head.Buckets.End <= end || head.Holder == "" {
			b.Fatalf("after bucket %d comes %v", end, head)
		}
		end, saved = head.Buckets.End, saved-head.Position.Saved
	}
	if len(heads) != parts || end != wire.AllBuckets || saved != 0 {
		b.Fatalf("%d parts end at %d, and lack %d pages", len(heads), end, saved)
	}
}

func TestAWholeCrawlSplitsIntoARootAndTwoParts(t *testing.T) {
	b := dividedBook{book: newBook(t, 10)}
	b.do(b.renewal("a"))
	b.do(b.renewal("b"))
	b.id = b.submit("tenant")
	b.commit(b.next(0, 10, wire.Ending_KEEP))
	b.Storage.TakeTrail(t)
	before, commit := b.Crawls.Holding(b.id), b.splitting(0)
	b.commit(commit)
	b.wantCover(2, 15)
	root, _ := b.assignment(0)
	lower, _ := b.assignment(1)
	upper, _ := b.assignment(2)
	if !root.Head.Divided || root.MaySplit || root.Head.Token <= before.Token || root.Head.Position.Saved != 15 || root.Head.SealedBytes != 0 {
		t.Errorf("the root has %v", root)
	}
	if lower.Head.Holder != before.Lease || upper.Head.Holder == before.Lease || upper.Head.Token <= before.Token || lower.Head.SealedBytes != 1500 || upper.Head.SealedBytes != 1500 {
		t.Errorf("the parts have %v and %v", lower.Head, upper.Head)
	}
	if trail := b.Storage.TakeTrail(t); !trail.Crawls[lower.Crawl].Unnamed || !trail.Crawls[upper.Crawl].Unnamed {
		t.Error("the collector is not told to read the new parts' logs")
	}
	results := make([]*wire.CommitResult, 1)
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Workers.Commit(t, before.Lease, []*wire.Commit{commit}, results, true)
	})
	b.wantCover(2, 15) // Its repeat splits nothing.
}

func TestPartsSplitOneAtATimeAndUpToALimit(t *testing.T) {
	b := newDividedBook(t)
	results := make([]*wire.CommitResult, 1)
	late := b.plan(b.committing(results, b.splitting(2)))
	if b.commit(b.splitting(1)); b.write(late) {
		t.Fatal("two splits have made the same part")
	}
	saved := int64(5)
	for range 200 {
		n := len(b.Crawls.Holdings(b.id)) - 1
		b.commit(b.splitting(1 + b.env.Random.IntN(n)))
		saved += 5
		b.wantCover(len(b.Crawls.Holdings(b.id))-1, saved)
	}
	if b.wantCover(128, saved); b.Crawls.TakeNews().Regressions > 0 {
		t.Error("a count has fallen")
	}
}

func TestACrawlThatOneHolderMustSeeWholeIsNeitherDividedNorSplit(t *testing.T) {
	for name, change := range map[string]func(*crawl.Spec){
		"a retry":   func(s *crawl.Spec) { s.Retry.Of = []string{"crawl0001"} },
		"signed in": func(s *crawl.Spec) { s.Seeds = []string{"http://user:secret@example.org/"} },
		"one slot":  func(s *crawl.Spec) { s.Limits.MaxSlots = new(1) },
	} {
		b := newDividedBook(t)
		s := rules.Submission{ID: "other", Spec: crawl.DefaultSpec()}
		change(&s.Spec)
		b.do(func(state *rules.State, t *rules.Tx) {
			state.Admit(t, func(a *rules.Admission) {
				_, err := a.Submit(s)
				b.check(err)
			})
		})
		b.id = s.ID
		a, _ := b.assignment(0)
		if b.commit(b.splitting(0)); a.MaySplit || len(b.Crawls.Holdings(b.id)) != 1 {
			t.Errorf("%s: it has %v", name, b.Crawls.Holdings(b.id))
		}
	}
}
