package upkeep_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/audit"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// pathsInTrail returns those of all tenants, sorted.
func (w *world) pathsInTrail() (paths []string) {
	for q, more := (audit.Query{Limit: 7}), true; more; more = q.Before != "" {
		newest := must(ledger.Read(w.ctx, w.ledger, ledger.Latest, q.InLedgerOf))
		page := must(audit.Read(w.ctx, w.store, q, newest))
		for _, row := range page.Rows {
			paths = append(paths, row.Path)
		}
		q.Before = page.Next
	}
	return slices.Sorted(slices.Values(paths))
}

func (w *world) savedBy(tenant string) (bytes int64) {
	for _, row := range must(ledger.Read(w.ctx, w.ledger, ledger.Latest, func(s *rules.State) ([]*wire.UsageRow, error) {
		return s.Usage.Of(tenant, "", "9999-12", time.Now()), nil
	})) {
		bytes += row.Work.GetArchiveBytes()
	}
	return bytes
}

func TestUsageAndTrailStayExactWhileLeadersFailAndThenLeaveTheLedgerSmall(t *testing.T) {
	for seed := range uint64(3) {
		simulate(t, seed, upkeep.Policy{KeepEnded: 5 * time.Second, MaxEnded: 100}, func(w *world) {
			w.client.SetFaults(ledgertest.Faults{Delay: 20 * time.Millisecond, FailRate: 0.05, LostRate: 0.1, LateRate: 0.1, LateBy: 20 * time.Second})
			w.shaky.SetHook(func(call storetest.Call) (fault storetest.Fault) {
				if strings.HasPrefix(call.Name, audit.Prefix) && w.intN(3) == 0 {
					fault.Err, fault.Lands = storetest.ErrInjected, w.intN(2) == 0
				}
				return fault
			})
			var paths []string
			saved := map[string]int64{}
			for i := range 30 {
				tenant := []string{"library", "museum"}[w.intN(2)]
				h := w.submit(tenant, "")
				for must(w.catalog.Crawl(w.ctx, h.id)).Head.Position.ArchiveBytes == 0 { // A commit may be rejected.
					h.commit(0, wire.Ending_KEEP)
				}
				c := must(w.ledger.Cancel(w.ctx, ledger.OwnWork, h.id))
				saved[tenant] += c.Head.Position.ArchiveBytes
				if time.Sleep(w.upTo(12 * time.Second)); i%8 == 0 {
					w.elect()
				}
				paths = append(paths, fmt.Sprintf("/%02d", i))
				call := ledger.NewCall(ledger.Request{Tenant: tenant, Deed: &wire.AuditRow{Path: paths[i]}})
				for err := rules.ErrStale; err != nil; {
					if err = w.catalog.Delete(w.ctx, call, must(w.catalog.Crawl(w.ctx, h.id))); !errors.Is(err, rules.ErrStale) {
						check(err)
					}
				}
				if got, bytes := w.pathsInTrail(), w.savedBy(tenant); !slices.Equal(got, paths) || bytes != saved[tenant] {
					w.Fatalf("seed %d: the trail has %v, want %v, and the usage has %d bytes, want %d", seed, got, paths, bytes, saved[tenant])
				}
			}
			w.client.SetFaults(ledgertest.Faults{})
			w.shaky.SetHook(nil)
			w.elect()
			time.Sleep(2 * time.Minute)
			entries, _, err := w.client.Snapshot(w.ctx)
			check(err)
			for _, e := range entries {
				if strings.HasPrefix(e.Key, "audit/") || strings.HasPrefix(e.Key, "spent/") {
					w.Errorf("seed %d: %s is left in the ledger", seed, e.Key)
				}
			}
			if got := w.pathsInTrail(); !slices.Equal(got, paths) || w.savedBy("library") != saved["library"] || w.savedBy("museum") != saved["museum"] {
				w.Errorf("seed %d: in the end the trail has %v, and the usage is not %v", seed, got, saved)
			}
		})
	}
}
