package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestNoDeletedCrawlHoldsUpPruningForGood(t *testing.T) {
	b := newBook(t, 10)
	for i, relyOn := range []func(*crawl.Spec, string){
		func(s *crawl.Spec, id string) { s.Retry.Of = []string{id} },
		func(s *crawl.Spec, id string) { s.DedupAgainst = id },
	} {
		id, later := b.submit("operator"), rules.Submission{ID: fmt.Sprint("later", i), Tenant: "operator", Spec: crawl.DefaultSpec()}
		relyOn(&later.Spec, id)
		b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, id)) })
		b.do(func(s *rules.State, t *rules.Tx) {
			s.Admit(t, func(a *rules.Admission) {
				_, err := a.Submit(later)
				b.check(err)
			})
		})
		b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Catalog.Delete(t, b.crawl(id), -1)) })
	}
	if now, later := b.Catalog.Unexamined("operator", b.env.Now.Add(-time.Second)), b.Catalog.Unexamined("operator", b.env.Now); now != 1 || later != 0 {
		t.Errorf("%d count as waiting at first, and %d later", now, later)
	}
}

func TestAMoveThatLandsLateStillLeavesWhatANewReaderNeeds(t *testing.T) {
	b := newBook(t, 10)
	b.do(b.renewal("a"))
	b.do(func(s *rules.State, t *rules.Tx) {
		b.check(s.Collections.Create(t, &wire.CollectionRecord{Id: "news", Tenant: "operator", Name: "news"}, ""))
	})
	submit := func(id string) {
		s := rules.Submission{ID: id, Tenant: "operator", Spec: crawl.DefaultSpec()}
		s.Spec.Collection, s.Spec.OnlyNew = "news", new(crawl.OnlyNew)
		b.do(func(state *rules.State, t *rules.Tx) {
			state.Admit(t, func(a *rules.Admission) {
				_, err := a.Submit(s)
				b.check(err)
			})
		})
	}
	settle := func() {
		embeds := map[string][]int64{}
		for collection, needs := range b.Collections.Needers("earlier") {
			embeds[collection] = needs[0].Embeds
		}
		if read := b.Collections.DueExternalSource("earlier", b.env.Now); read != nil {
			b.do(func(s *rules.State, t *rules.Tx) {
				s.Collections.SettleExternalSource(t, b.crawl("earlier"), read, rules.Settlement{Embeds: embeds})
			})
		}
	}
	submit("earlier")
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, "earlier")) })
	move := func(state *rules.State, t *rules.Tx) {
		b.check(state.Collections.Relabel(t, b.crawl("earlier"), nil, "", func(s *crawl.Spec) error { s.Collection = ""; return nil }))
	}
	late := b.plan(move)
	if submit("reader"); !b.write(late) {
		b.do(move)
	}
	settle()
	head := b.crawl("reader").Head
	commit := &wire.Commit{Crawl: "reader", Token: head.Token, Generation: 1, Position: &wire.Position{Sequence: 1, Needs: []*wire.Need{{Crawl: "earlier", Embeds: []int64{10, 20}}}}}
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Workers.Commit(t, head.Holder, []*wire.Commit{commit}, make([]*wire.CommitResult, 1), true)
	})
	settle()
	index, err := b.Collections.Index("news")
	if b.check(err); len(index.Memberships["earlier"].GetNow().GetEmbeds()) == 0 {
		t.Errorf("the collection has %v of the crawl that has left", index.Memberships["earlier"])
	}
}
