package rules_test

import (
	"testing"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAConclusionCountsOnlyIfTheCrawlDoesFinish(t *testing.T) {
	for overtaken, want := range map[int64]int64{0: 30, 1: 0} {
		b := newBook(t, 10)
		b.do(b.renewal("a"))
		c := b.crawl(b.submit("library"))
		commit := &wire.Commit{
			Crawl: c.ID, Token: c.Head.Token, Version: c.Version - overtaken, Generation: 1, Ending: wire.Ending_FINISH, Position: &wire.Position{Sequence: 1, Saved: 1},
			Conclusion: &wire.Conclusion{Skips: map[string]int64{"max_bytes": 30}, Warnings: []*wire.Warning{{Code: "crawl_limit_reached", Count: 30}}},
		}
		b.do(func(s *rules.State, t *rules.Tx) {
			s.Workers.Commit(t, c.Head.Holder, []*wire.Commit{commit}, make([]*wire.CommitResult, 1), true)
		})
		if got := b.crawl(c.ID).Head.Position; got.Saved != 1 || got.Skips["max_bytes"] != want || (len(got.Warnings) > 0) != (want > 0) {
			t.Errorf("%d versions behind, it has left %v", overtaken, got)
		}
	}
}
