package rules_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// suspendLate repeats a suspension after many later changes, and returns how that harmed the crawl.
func (b *book) suspendLate(key string) error {
	id := b.submit("tenant")
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Suspend(t, id, key)) })
	for i := range 200 {
		b.do(func(s *rules.State, t *rules.Tx) {
			s.Admit(t, func(a *rules.Admission) { b.check(a.Resume(id, fmt.Sprint(i))) })
		})
	}
	for _, key := range b.Requests.Leftovers(b.env.Now.Add(-time.Hour)) {
		b.do(func(s *rules.State, t *rules.Tx) { t.Drop(key) })
	}
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Suspend(t, id, key)) })
	if b.crawl(id).Record.State != string(crawl.Running) {
		return errors.New("a late copy of a suspension has undone a resumption")
	}
	return nil
}

func TestAChangesKeyOutlastsAnyNumberOfLaterOnesAndThenExpires(t *testing.T) {
	b := newBook(t, 10)
	b.check(b.suspendLate("key"))
	if due := b.Requests.Leftovers(b.env.Now.Add(time.Hour)); len(due) != 201-64 {
		t.Errorf("%d keys expire", len(due))
	}
}
