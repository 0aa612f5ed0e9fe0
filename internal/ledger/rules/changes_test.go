package rules_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

// suspendLate repeats a suspension after many later changes, and returns how that harmed the crawl.
func (b *book) suspendLate(key string) error {
	id := b.submit("tenant")
	b.do(func(t *rules.Tx) { b.check(t.Suspend(id, key)) })
	for i := range 200 {
		b.do(func(t *rules.Tx) { t.Admit(func(a *rules.Admission) { b.check(a.Resume(id, fmt.Sprint(i))) }) })
	}
	for _, key := range b.LeftoverRequests(b.env.Now.Add(-time.Hour)) {
		b.do(func(t *rules.Tx) { t.Drop(key) })
	}
	b.do(func(t *rules.Tx) { b.check(t.Suspend(id, key)) })
	if b.crawl(id).Record.State != string(crawl.Running) {
		return errors.New("a late copy of a suspension has undone a resumption")
	}
	return nil
}

func TestAChangesKeyOutlastsAnyNumberOfLaterOnesAndThenExpires(t *testing.T) {
	b := newBook(t, 10)
	b.check(b.suspendLate("key"))
	if due := b.LeftoverRequests(b.env.Now.Add(time.Hour)); len(due) != 201-64 {
		t.Errorf("%d keys expire", len(due))
	}
}

// It cannot be told from a new one, which must take effect.
func TestALateChangeWithoutAKeyUndoesNothing(t *testing.T) {
	knownbug.Shows(t, "108", newBook(t, 10).suspendLate(""))
}

func TestTheSeedsThatACrawlNeverReadCountAsDiscoveredOnceItHasEnded(t *testing.T) {
	lists := []*wire.SeedListRef{{First: 0, Seeds: 1000}, {First: 1000, Seeds: 50}}
	for _, c := range []struct {
		state                crawl.State
		counted, read, shown int64
	}{
		{crawl.Running, 120, 100, 120}, {crawl.Finished, 120, 100, 1050}, {crawl.Finished, 3000, 100, 3000}, {crawl.Finished, 900, 1050, 900}, {crawl.Finished, 2000, 1050, 2000},
		{crawl.Cancelled, 1, 0, 1050}, {crawl.Cancelled, 0, 0, 1050},
	} {
		found := rules.Crawl{Record: &wire.CrawlRecord{State: string(c.state), Lists: lists}, Head: &wire.Head{Position: &wire.Position{Discovered: c.counted, SeedsRead: c.read}}}
		if got := found.Discovered(); got != c.shown {
			t.Errorf("%+v: %d", c, got)
		}
	}
}
