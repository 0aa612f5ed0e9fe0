package ledger

import (
	"context"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// This file has the calls for checks of sealed files, and for their replica. Package rules explains each.

// Fixity describes the checks of a crawl.
func (l *Ledger) Fixity(id string) rules.Fixity {
	return view(l, func(s *rules.State) rules.Fixity { return s.Checks.Fixity(id) })
}

// AskToVerify has a check of a crawl begin after now.
func (l *Ledger) AskToVerify(ctx context.Context, id, tenant string) error {
	return l.update(ctx, l.control, func(s *rules.State, t *rules.Tx) error { return s.Checks.AskToVerify(t, id, tenant) })
}

// VerifyingTenants returns those that await a check.
func (l *Ledger) VerifyingTenants() []string {
	return view(l, func(s *rules.State) []string { return s.Checks.VerifyingTenants() })
}

// BeginCheck returns the check with which to go on for a tenant, or nil.
func (term *Term) BeginCheck(ctx context.Context, tenant string) (id string, check *wire.Check, err error) {
	err = term.update(ctx, func(s *rules.State, t *rules.Tx) { id, check = s.Checks.BeginCheck(t, tenant) })
	return id, check, err
}

// AdvanceCheck notes how far that has got.
func (term *Term) AdvanceCheck(ctx context.Context, id, tenant string, check *wire.Check, ended bool) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.AdvanceCheck(t, id, tenant, check, ended) })
}

// Patrol returns how far the round through all sealed files has got.
func (l *Ledger) Patrol() *wire.Patrol {
	return view(l, func(s *rules.State) *wire.Patrol { return s.Checks.Patrol() })
}

// SetPatrol replaces that.
func (term *Term) SetPatrol(ctx context.Context, p *wire.Patrol) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.SetPatrol(t, p) })
}

// CountRepairs adds to the cluster's totals.
func (term *Term) CountRepairs(ctx context.Context, f *wire.Findings) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.CountRepairs(t, f) })
}

// Copyables returns those of the crawls in the ledger.
func (l *Ledger) Copyables() map[string]rules.Copyables {
	return view(l, func(s *rules.State) map[string]rules.Copyables { return s.Checks.Copyables() })
}

// IDsFrom returns the first n crawls in the ledger from an id on.
func (l *Ledger) IDsFrom(from string, n int) []string {
	return view(l, func(s *rules.State) []string { return s.Crawls.IDsFrom(from, n) })
}

// DamagedCrawls returns all that have the warning, in no order.
func (l *Ledger) DamagedCrawls() []string {
	return view(l, func(s *rules.State) []string { return s.Checks.DamagedCrawls() })
}

// Replica returns the cluster's, or nil, and the revision for SetReplica.
func (l *Ledger) Replica() (*wire.Replica, int64) {
	return view2(l, func(s *rules.State) (*wire.Replica, int64) { return s.Checks.Replica() })
}

// SetReplica replaces or deletes the record, unless it has changed since a revision.
func (term *Term) SetReplica(ctx context.Context, r *wire.Replica, revision int64) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.SetReplica(t, r, revision) })
}

// SomeDebts returns up to n of the crawls whose changes the replica has yet to follow.
func (l *Ledger) SomeDebts(n int) map[string]rules.Debt {
	return view(l, func(s *rules.State) map[string]rules.Debt { return s.Checks.SomeDebts(n) })
}

// OweReplica leaves a debt for a crawl of which the replica lacks something.
func (term *Term) OweReplica(ctx context.Context, id string) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.OweReplica(t, id) })
}

// SetUnchecked is rules.Tx.SetUnchecked.
func (term *Term) SetUnchecked(ctx context.Context, id string, unchecked bool) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.SetUnchecked(t, id, unchecked) })
}

// DropDebt forgets one, unless its crawl has changed again.
func (term *Term) DropDebt(ctx context.Context, debt rules.Debt) error {
	return term.update(ctx, func(s *rules.State, t *rules.Tx) { t.Drop(debt.Key) })
}
