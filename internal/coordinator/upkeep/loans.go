package upkeep

import (
	"context"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// A matcher finds the loans of the crawls that have left their collections: see rules/loans.go.
// That may read all of a collection's imports, so tenants do not wait for each other.
type matcher struct {
	cfg     Config
	catalog catalog.Catalog
	index   *archive.Index
	running sync.WaitGroup

	mu   sync.Mutex
	busy map[string]bool // by tenant
}

func newMatcher(cfg Config, c catalog.Catalog) *matcher {
	return &matcher{cfg: cfg, catalog: c, index: archive.NewIndex(cfg.Store, examinedIndexBytes), busy: map[string]bool{}}
}

func (m *matcher) start(ctx context.Context) error {
	byTenant := map[string][]string{}
	for id, guest := range m.cfg.Ledger.Unmatched() { // in a new order each time, so that none that fails holds up another
		if m.cfg.Ledger.DueMatch(id) != nil {
			byTenant[guest.Tenant] = append(byTenant[guest.Tenant], id)
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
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
		if read := m.cfg.Ledger.DueMatch(ids[0]); read == nil {
			continue
		} else if _, err := m.catalog.Match(ctx, ids[0], read, m.index); err != nil && wait.Sleep(ctx, firstExamRest) {
			m.cfg.Log.Info("it is not known yet what a crawl that has left its collection lends or borrows", "crawl", ids[0], "error", err)
		}
	}
}
