package upkeep

// This file keeps the tenants' books, and moves the audit trail to the store.

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/audit"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// bookInterval is how often the leader reads how much each tenant stores, and looks for rows to move.
const bookInterval = 10 * time.Second

func (k *Keeper) bookUsage(ctx context.Context) error {
	return k.cfg.Term.BookUsage(ctx, k.cfg.CheckStore)
}

// hasEarlierUsage pauses, and reports whether bookEarlier has more to do.
func (k *Keeper) hasEarlierUsage(ctx context.Context) bool {
	return wait.Sleep(ctx, retireInterval) && !ledger.View(k.cfg.Ledger, (*rules.Usage).Earlier).GetDone()
}

// bookEarlier adds the crawls that retired before format 14 to the usage, for a while.
func (k *Keeper) bookEarlier(ctx context.Context, crawls catalog.Catalog) error {
	for began := time.Now(); time.Since(began) < longWork; {
		from := ledger.View(k.cfg.Ledger, (*rules.Usage).Earlier)
		if from.GetDone() {
			break
		}
		// A crawl that is in the ledger now will get a receipt, however soon it leaves.
		held := ledger.View(k.cfg.Ledger, func(s *rules.State) []string { return s.Crawls.IDsFrom(from.GetNext(), math.MaxInt32) })
		page, err := crawls.Every(ctx, from.GetNext(), rules.HeadsPerTxn)
		if err = cmp.Or(err, k.cfg.CheckStore(ctx)); err != nil {
			return err
		}
		retired := slices.DeleteFunc(page.Crawls, func(c ledger.Crawl) bool {
			_, isHeld := slices.BinarySearch(held, c.ID)
			return isHeld
		})
		next := &wire.EarlierUsage{Next: page.Next, Done: page.Next == ""}
		if err := k.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Usage.BookEarlier(t, from, next, retired) }); err != nil {
			return err
		}
	}
	return nil
}

// moveAudit moves rows of the audit trail to the store, until none is due.
func (k *Keeper) moveAudit(ctx context.Context) error {
	for {
		due := ledger.Ask(k.cfg.Ledger, (*rules.Audit).Due, time.Now().Add(-k.cfg.KeepEnded))
		if len(due) == 0 {
			return nil
		} else if err := k.cfg.CheckStore(ctx); err != nil {
			return err
		} else if err := k.cfg.Term.AwaitBackup(ctx); err != nil {
			return err
		}
		moves := store.NewGroup(ctx)
		for _, rows := range due {
			moves.Go(func(ctx context.Context) error {
				previous := ledger.Ask(k.cfg.Ledger, (*rules.Audit).Link, rows[0].Tenant)
				last, err := audit.Store(ctx, k.cfg.Store, previous, rows)
				if err != nil {
					return err
				}
				return k.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Audit.Forget(t, rows, previous, last) })
			})
		}
		if err := moves.Wait(); err != nil {
			return err
		}
	}
}
