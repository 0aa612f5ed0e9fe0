package coordinator

// The replica and the ledger store belong to one copy of the cluster: see store.Baton. Package fixity keeps the replica's baton.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// takeOver returns member.Config.TakeOver.
func takeOver(cfg Config, home store.Store) func(context.Context) error {
	var uses []store.Use
	if cfg.ReplicaURL != "" {
		uses = append(uses, store.AsReplica)
	}
	if cfg.LedgerStoreURL != "" {
		uses = append(uses, store.AsLedgerStore)
	}
	if len(uses) == 0 {
		return nil
	}
	return func(ctx context.Context) error {
		for _, use := range uses {
			if err := store.TakeOver(ctx, home, use); errors.Is(err, store.ErrFull) {
				cfg.Log.Warn("the store is too full to note the take-over; if it is a copy, make room and order that again", "of", use)
			} else if err != nil {
				return fmt.Errorf("take over the %s: %w", use, err)
			}
		}
		return nil
	}
}

// keepLedgerBaton renews the baton of a ledger store whenever this coordinator leads.
func (c *Coordinator) keepLedgerBaton(ctx context.Context, isLeader func() bool) error {
	baton := store.LedgerBaton(uploads{c.parts.Store, c}, c.parts.LedgerStore)
	if baton == nil {
		return nil
	}
	var reminder wait.Reminder
	return wait.Every(ctx, time.Second/4, func() error {
		renewing, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		if !isLeader() || c.ledger.CheckHealth(renewing, ledger.Latest) != nil {
			return nil
		}
		if err := baton.Renew(renewing); err != nil && ctx.Err() == nil && reminder.Due() {
			c.parts.Log.Warn("cannot note that this cluster still uses its --ledger-store", "error", err)
		}
		wait.Sleep(ctx, store.BatonInterval)
		return nil
	})
}
