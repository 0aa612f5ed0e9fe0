package ledger

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// tenantsBookedAtOnce leaves most of the lane to users' changes.
const tenantsBookedAtOnce = 4

// BookUsage brings the books of all tenants up to date. Each has a decision of its own, which holds the State's lock only briefly.
func (term *Term) BookUsage(ctx context.Context) error {
	if term.Ledger.clock.own.isAhead() { // The books would get months that have not come.
		return nil
	}
	var decisions errgroup.Group
	decisions.SetLimit(tenantsBookedAtOnce)
	for _, tenant := range View(term.Ledger, (*rules.Usage).Tenants) {
		decisions.Go(func() error { return term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Usage.Book(t, tenant) }) })
	}
	return decisions.Wait()
}

// ForgetAudit drops rows of the audit trail that the store has.
func (term *Term) ForgetAudit(ctx context.Context, rows []*wire.AuditRow) error {
	return updateEach(ctx, term, rows, rules.AuditBatch, func(s *rules.State, t *rules.Tx, row *wire.AuditRow) { s.Audit.Forget(t, row) })
}
