package rules_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestACancelledCrawlGetsAFewHoldersWhichMayOnlyCount(t *testing.T) {
	for name, test := range map[string]struct {
		saved            int64
		countsLate       bool
		holders, counted int64
	}{
		"one counts all":      {1, false, 1, 11},
		"none gets done":      {1, true, 3, 31},
		"each saves one more": {2, false, 3, 1},
	} {
		b := newBook(t, 10)
		b.do(b.renewal("a"))
		id := b.submit("tenant")
		commit := func(saved, found int64, countsLate bool, ending wire.Ending) {
			head := b.crawl(id).Head
			to := &wire.Position{Sequence: head.Position.GetSequence() + 1, Saved: saved, Discovered: head.Position.GetDiscovered() + found, CountsLate: countsLate, Log: []*wire.Ref{{}}}
			c := &wire.Commit{Crawl: id, Token: head.Token, Generation: 1, Position: to, Ending: ending}
			b.do(func(s *rules.State, t *rules.Tx) {
				s.Workers.Commit(t, head.Holder, []*wire.Commit{c}, make([]*wire.CommitResult, 1), true)
			})
		}
		commit(1, 1, true, wire.Ending_KEEP)
		b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, id)) })
		version, holders := b.crawl(id).Record.Version, int64(0)
		for ; len(b.Workers.Orphans()) > 0 && holders < 10; holders++ {
			b.do(func(s *rules.State, t *rules.Tx) { s.Storage.DropLog(t, id) })
			b.do(func(s *rules.State, t *rules.Tx) { s.Workers.Adopt(t, b.Workers.Orphans()[0], nil) })
			if b.do(func(s *rules.State, t *rules.Tx) { s.Storage.DropLog(t, id) }); len(b.Storage.Roots()) == 0 {
				t.Fatalf("%s: its log has been dropped", name)
			}
			commit(test.saved, 10, test.countsLate, wire.Ending_RELEASE)
		}
		b.do(func(s *rules.State, t *rules.Tx) { s.Storage.DropLog(t, id) })
		b.wantState(id, crawl.Cancelled, "")
		c := b.crawl(id)
		if p := c.Head.Position; holders != test.holders || p.Discovered != test.counted || p.Saved != 1 || c.Record.Version != version || len(b.Storage.Roots()) > 0 {
			t.Errorf("%s: after %d holders it has %v", name, holders, p)
		}
	}
}

func TestACancelledCrawlGetsNoHolderUntilTheStoreHasTheCancel(t *testing.T) {
	b := newBook(t, 10)
	backup := func() {
		record, err := proto.Marshal(&wire.BackupRecord{Witnessed: b.revision})
		b.check(err)
		b.write(kv.Txn{Then: []kv.Write{{Key: rules.BackupKey, Value: record}}})
	}
	b.do(b.renewal("a"))
	id := b.submit("tenant")
	head := b.crawl(id).Head
	c := &wire.Commit{Crawl: id, Token: head.Token, Generation: 1, Position: &wire.Position{Sequence: 1, CountsLate: true, Log: []*wire.Ref{{}}}}
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Workers.Commit(t, head.Holder, []*wire.Commit{c}, make([]*wire.CommitResult, 1), true)
	})
	backup()
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, id)) })
	if b.adoptOrphans(); b.crawl(id).Head.Holder != "" {
		t.Fatal("it has got a holder while the store is away")
	}
	changed := b.Workers.OrphansChanged()
	backup()
	select {
	case <-changed:
		b.adoptOrphans()
	default:
	}
	if b.crawl(id).Head.Holder == "" {
		t.Error("it has got none afterwards")
	}
}
