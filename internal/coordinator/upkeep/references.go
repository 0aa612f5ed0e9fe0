package upkeep

import (
	"context"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// A matcher finds the references of the crawls that have left their collections: see rules/references.go.
// That may read all of a collection's imports, so tenants do not wait for each other.
type matcher struct {
	cfg     Config
	catalog catalog.Catalog
	index   *archive.Index
	running contain.Tasks

	mu     sync.Mutex
	busy   map[string]bool // by tenant
	failed map[string]failedExam
}

func newMatcher(cfg Config, c catalog.Catalog) *matcher {
	return &matcher{cfg: cfg, catalog: c, index: archive.NewIndex(cfg.Store, examinedIndexBytes), busy: map[string]bool{}, failed: map[string]failedExam{}}
}

func (m *matcher) start(ctx context.Context) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	byTenant := map[string][]string{}
	for id, external := range ledger.View(m.cfg.Ledger, (*rules.Collections).Unmatched) { // in a new order each time, so that none that fails holds up another
		if ledger.Ask(m.cfg.Ledger, (*rules.Collections).DueMatch, id) != nil && !time.Now().Before(m.failed[id].again) {
			byTenant[external.Tenant] = append(byTenant[external.Tenant], id)
		}
	}
	for tenant, ids := range byTenant {
		if !m.busy[tenant] && len(m.busy) < examinedAtOnce {
			m.busy[tenant] = true
			m.running.Go(func() {
				m.takeTurn(ctx, ids)
				m.mu.Lock()
				defer m.mu.Unlock()
				delete(m.busy, tenant)
			})
		}
	}
	return nil
}

func (m *matcher) takeTurn(ctx context.Context, ids []string) {
	for began := time.Now(); len(ids) > 0 && time.Since(began) < examineInterval; ids = ids[1:] {
		id, read := ids[0], ledger.Ask(m.cfg.Ledger, (*rules.Collections).DueMatch, ids[0])
		if read == nil {
			continue
		}
		err := contain.Do(func() error { _, err := m.catalog.Match(ctx, id, read, m.index); return err })
		m.mu.Lock()
		times := m.failed[id].times
		if delete(m.failed, id); err != nil && ctx.Err() == nil {
			m.failed[id] = failedExam{times + 1, time.Now().Add(contain.Rest(err, wait.Backoff(times, time.Second, time.Minute)))}
			m.cfg.Log.Info("it is not known yet what references a crawl has that has left its collection", "crawl", id, "error", err)
		}
		m.mu.Unlock()
	}
}
