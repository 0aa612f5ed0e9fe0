package rules_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestSmallSuspendedCrawlsAreChargedForTheirMemory(t *testing.T) {
	b := newBookOfTenants(t, 12, map[string]*wire.TenantLimits{"hoarder": {}, "museum": {}})
	var ids []string
	for b.trySubmit("hoarder", &ids) == nil && len(ids) < 7_000 {
		b.do(func(s *rules.State, tx *rules.Tx) { _ = s.Crawls.Suspend(tx, ids[len(ids)-1], "") })
	}
	if err := b.trySubmit("hoarder", &ids); !errors.Is(err, rules.ErrRefused) || len(ids) < 6_000 {
		t.Fatalf("after %d suspended crawls: %v", len(ids), err)
	}
	b.submit("museum")
	edit := func(change func(*crawl.Spec)) (err error) {
		b.do(func(s *rules.State, tx *rules.Tx) {
			err = s.Crawls.Edit(tx, ids[0], "", func(spec *crawl.Spec) error { change(spec); return nil })
		})
		return err
	}
	if err := edit(func(spec *crawl.Spec) { spec.Politeness.DelayMS = 30_000 }); err != nil {
		t.Errorf("it cannot slow a crawl down: %v", err)
	}
	if err := edit(func(spec *crawl.Spec) { spec.Scope.Exclude = []string{strings.Repeat("x", 1024)} }); !errors.Is(err, rules.ErrRefused) {
		t.Errorf("it can add a KiB of settings: %v", err)
	}
	for _, id := range ids[:2] {
		b.do(func(s *rules.State, tx *rules.Tx) { _ = s.Crawls.Cancel(tx, id) })
	}
	b.submit("hoarder")
}

// trySubmit adds the crawl to ids, unless it is refused.
func (b *book) trySubmit(tenant string, ids *[]string) (err error) {
	id := fmt.Sprintf("%s%05d", tenant, len(*ids))
	b.do(func(s *rules.State, tx *rules.Tx) {
		s.Admit(tx, func(a *rules.Admission) {
			_, err = a.Submit(rules.Submission{ID: id, Tenant: tenant, Spec: crawl.DefaultSpec()})
		})
	})
	if err == nil {
		*ids = append(*ids, id)
	}
	return err
}
