package ledger

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// tenantsBookedAtOnce leaves most of the lane to users' changes.
const tenantsBookedAtOnce = 4

// BookUsage brings the books of all tenants up to date. Each has a decision of its own, which holds the State's lock only briefly.
// If any is behind, checkStore must pass first: while the store is away, a write would put the answers of an idle cluster in doubt.
func (term *Term) BookUsage(ctx context.Context, checkStore func(context.Context) error) error {
	if term.Ledger.clock.own.isAhead() { // The books would get months that have not come.
		return nil
	}
	behind := slices.DeleteFunc(View(term.Ledger, (*rules.Usage).Tenants), func(tenant string) bool { return !Ask(term.Ledger, (*rules.Usage).IsBehind, tenant) })
	if len(behind) == 0 {
		return nil
	} else if err := checkStore(ctx); err != nil {
		return err
	}
	var decisions errgroup.Group
	decisions.SetLimit(tenantsBookedAtOnce)
	for _, tenant := range behind {
		decisions.Go(func() error { return term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Usage.Book(t, tenant) }) })
	}
	return decisions.Wait()
}
