package upkeep

import (
	"context"
	"errors"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

const (
	// clearedAtOnce bounds the things of one kind that one step deletes of one tenant. The leader then rests for as long as the step took.
	clearedAtOnce = 100
	// A tenant of which nothing was left to delete is looked at again after these times: the first while its room
	// has yet to come back, and the second in case a call that was under way has made something since.
	awaitErasureEvery, recheckDeletedEvery = 30 * time.Second, 10 * time.Minute
)

// A tenantClearer deletes all that deleted tenants have. It makes the changes that a user would make, so the
// files go by the same rules as ever. A new leader simply begins again.
type tenantClearer struct {
	catalog  catalog.Catalog
	progress map[string]*clearing
}

// A clearing is one pass over a tenant's crawls.
type clearing struct {
	before  string // its cursor
	isClear bool   // the last page of crawls was the first, and was empty
	due     time.Time
}

func (c *tenantClearer) step(ctx context.Context) (failure error) {
	for _, tenant := range ledger.View(c.catalog.Ledger, (*rules.Accounts).DeletedTenants) {
		if c.progress[tenant] == nil {
			c.progress[tenant] = new(clearing)
		}
		if p := c.progress[tenant]; !time.Now().Before(p.due) {
			failure = errors.Join(failure, c.clearSome(ctx, tenant, p))
		}
	}
	return failure
}

func (c *tenantClearer) clearSome(ctx context.Context, tenant string, p *clearing) error {
	l := c.catalog.Ledger
	remains := ledger.View(l, func(s *rules.State) rules.Remains { return s.RemainsOf(tenant, clearedAtOnce) })
	if p.isClear && remains.IsEmpty() {
		p.due = time.Now().Add(recheckDeletedEvery)
		return nil
	}
	// Every transaction checks the mark, or a leader that was frozen could harm a tenant that a restore has brought back.
	call := ledger.Tidying()
	if err := l.Require(ctx, ledger.Latest, call, func(s *rules.State, t *rules.Tx) error { return s.Accounts.CheckDeleted(t, tenant) }); err != nil {
		return err
	}
	if err := c.stop(ctx, call, tenant, remains); err != nil || len(remains.Schedules) == clearedAtOnce {
		return err // A schedule that is left would keep its collection.
	}
	var failure error
	for _, record := range remains.Collections { // They go before their crawls, which then need not leave their indexes one by one.
		failure = errors.Join(failure, c.catalog.DeleteCollection(ctx, call, record, true))
	}
	if len(remains.Schedules)+len(remains.Unended)+len(remains.Collections)+len(remains.Blocks) > 0 {
		return failure
	}
	for _, id := range remains.Unreadable {
		failure = errors.Join(failure, c.catalog.Discard(ctx, call, id))
	}
	if ledger.View(l, func(s *rules.State) int { return s.Catalog.Unexamined(tenant, time.Now().Add(-examPatience)) }) > maxUnexamined {
		return failure
	}
	return errors.Join(failure, c.deleteCrawls(ctx, call, tenant, p))
}

// stop ends what works for the tenant, and deletes what has nothing in the store to wait for.
func (c *tenantClearer) stop(ctx context.Context, call *ledger.Call, tenant string, remains rules.Remains) (failure error) {
	l := c.catalog.Ledger
	for _, id := range remains.Unended {
		if _, err := l.Cancel(ctx, call, id); !errors.Is(err, ledger.ErrConflict) { // That says that it has ended.
			failure = errors.Join(failure, err)
		}
	}
	for _, id := range remains.Webhooks { // They share a key.
		failure = errors.Join(failure, l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
			s.Webhooks.Delete(t, tenant, id)
			return nil
		}))
	}
	return errors.Join(failure, l.Update(ctx, call, func(s *rules.State, t *rules.Tx) error {
		for _, id := range remains.Schedules {
			s.Schedules.Delete(t, id)
		}
		for _, id := range remains.SeedLists {
			s.SeedLists.Close(t, id)
		}
		for _, block := range remains.Blocks {
			s.Accounts.DeleteBlock(t, block)
		}
		return nil
	}))
}

// deleteCrawls takes the next page of the tenant's crawls and imports. One that cannot be deleted holds up no other.
func (c *tenantClearer) deleteCrawls(ctx context.Context, call *ledger.Call, tenant string, p *clearing) (failure error) {
	page, err := c.catalog.Search(ctx, ledger.Query{Tenant: tenant, Before: p.before, Limit: clearedAtOnce}, catalog.Filter{})
	if err != nil {
		return err
	}
	for _, doomed := range page.Crawls {
		if doomed.Discard = true; doomed.Record == nil { // Whatever damage hides is about to go too.
			err = c.catalog.DeleteDamaged(ctx, call, doomed.ID, []string{tenant}, true)
		} else {
			err = c.catalog.Delete(ctx, call, doomed)
		}
		failure = errors.Join(failure, err)
	}
	p.isClear = p.before == "" && page.Next == "" && len(page.Crawls) == 0
	if p.before = page.Next; page.Next == "" {
		p.due = time.Now().Add(awaitErasureEvery)
	}
	return failure
}
