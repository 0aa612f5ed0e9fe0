package rules_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

func TestNoDeletedCrawlHoldsUpPruningForGood(t *testing.T) {
	b := newBook(t, 10)
	for i, relyOn := range []func(*crawl.Spec, string){
		func(s *crawl.Spec, id string) { s.Retry.Of = []string{id} },
		func(s *crawl.Spec, id string) { s.DedupAgainst = id },
	} {
		id, later := b.submit("operator"), rules.Submission{ID: fmt.Sprint("later", i), Tenant: "operator", Spec: crawl.DefaultSpec()}
		relyOn(&later.Spec, id)
		b.do(func(t *rules.Tx) { b.check(t.Cancel(id)) })
		b.do(func(t *rules.Tx) {
			t.Admit(func(a *rules.Admission) {
				_, err := a.Submit(later)
				b.check(err)
			})
		})
		b.do(func(t *rules.Tx) { b.check(t.Delete(b.crawl(id), -1)) })
	}
	if now, later := b.Unexamined("operator", b.env.Now.Add(-time.Second)), b.Unexamined("operator", b.env.Now); now != 1 || later != 0 {
		t.Errorf("%d count as waiting at first, and %d later", now, later)
	}
}
