package ledger_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestTenantCannotFillTheLedgerWithSuspendedCrawls(t *testing.T) {
	simulate(t, options{maxRunning: 10}, func(c *cluster) {
		l := c.ledgers[0]
		must(l.CreateTenant(c.ctx, "hoarder", &wire.TenantLimits{MaxRunning: new(int64(1)), MaxQueued: new(int64(1))}))
		must(l.CreateTenant(c.ctx, "neighbour", nil))
		spec := newSpec()
		spec.Seeds = slices.Repeat([]string{"http://a.test/" + strings.Repeat("x", 2030)}, 512)
		var ids []string
		for {
			submitted, err := l.Submit(c.ctx, "hoarder", spec, "")
			if errors.Is(err, ledger.ErrRefused) {
				break
			}
			if ids = append(ids, must(l.Suspend(c.ctx, ledger.OwnWork, must(submitted, err).ID, "")).ID); len(ids) > 52 {
				c.Fatal("five copies of its seeds take more than 256 MiB")
			}
		}
		if len(ids) < 50 {
			c.Errorf("it was refused after %d MiB", len(ids))
		}
		c.submit("neighbour")
		if _, err := l.Edit(c.ctx, ledger.OwnWork, ids[0], "", func(s *crawl.Spec) error { s.Scope.Exclude = spec.Seeds; return nil }); !errors.Is(err, ledger.ErrRefused) {
			c.Errorf("growing a crawl instead: %v", err)
		}
		must(l.Edit(c.ctx, ledger.OwnWork, ids[0], "", func(s *crawl.Spec) error { s.Weight = 2; return nil }))
	})
}
