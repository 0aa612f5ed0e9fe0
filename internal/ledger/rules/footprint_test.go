package rules_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

func TestANearlyFullLedgerRefusesNewCrawlsUntilThereIsRoom(t *testing.T) {
	b := newBook(t, 1000)
	b.State = rules.NewState(rules.Config{MaxRunning: 1000, MaxBytes: 1 << 20})
	b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Accounts.CreateTenant(t, "modest", nil, nil)) })
	spec := crawl.DefaultSpec()
	spec.Seeds = []string{strings.Repeat("x", 50_000)}
	var ids []string
	submit := func(tenant string) (err error) {
		s := rules.Submission{ID: fmt.Sprint("crawl", len(ids)), Tenant: tenant, Spec: spec}
		b.do(func(state *rules.State, t *rules.Tx) {
			state.Admit(t, func(a *rules.Admission) { _, err = a.Submit(s) })
		})
		if err == nil {
			ids = append(ids, s.ID)
		}
		return err
	}
	for len(ids) < 20 && submit("operator") == nil {
	}
	if err := submit("operator"); !errors.Is(err, rules.ErrRefused) || len(ids) < 9 {
		t.Fatalf("after %d crawls: %v", len(ids), err)
	}
	b.check(submit("modest"))
	for _, id := range ids[:4] {
		b.do(func(s *rules.State, t *rules.Tx) { b.check(s.Crawls.Cancel(t, id)) })
		b.do(func(s *rules.State, t *rules.Tx) { s.Catalog.Retire(t, []string{id}) })
	}
	b.check(submit("operator"))
}
