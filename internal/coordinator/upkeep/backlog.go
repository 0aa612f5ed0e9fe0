package upkeep

// This file moves webhooks' backlogs to the store and back: see package rules.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	eventsPrefix = "events/"
	// batchGrace is far longer than it takes to store a batch and name it in the ledger.
	batchGrace = time.Hour
)

func batchName(at time.Time) string { return fmt.Sprintf("%s%016x-", eventsPrefix, at.Unix()) }

func (k *Keeper) moveBacklogs(ctx context.Context) error {
	for {
		due := k.cfg.Term.DueBatches()
		if len(due) == 0 {
			return nil
		} else if err := k.cfg.CheckStore(ctx); err != nil {
			return err
		}
		moves := store.NewGroup(ctx)
		for _, b := range due {
			moves.Go(func(ctx context.Context) error { return k.move(ctx, b) })
		}
		if err := moves.Wait(); err != nil {
			return err
		}
	}
}

func (k *Keeper) move(ctx context.Context, b rules.Batch) error {
	if b.Events == nil {
		return k.bringBack(ctx, b)
	}
	data, err := proto.Marshal(&wire.Events{Events: b.Events})
	for _, ref := range []**wire.Ref{&b.Ref, &b.Twin} {
		w := pack.NewWriter(batchName(time.Now()) + rand.Text())
		*ref = w.Section(data)
		if err = errors.Join(err, w.Upload(ctx, k.cfg.Store)); err != nil {
			return err
		}
	}
	return k.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Webhooks.Shelve(t, b) })
}

// bringBack gives a batch up if both its copies are damaged, since all later events wait for it.
func (k *Keeper) bringBack(ctx context.Context, b rules.Batch) error {
	data, err := pack.Read(ctx, k.cfg.Store, b.Ref)
	if pack.IsDamage(err) && b.Twin != nil {
		data, err = pack.Read(ctx, k.cfg.Store, b.Twin)
	}
	var stored wire.Events
	if pack.IsDamage(err) {
		k.cfg.Log.Error("some of a webhook's events are lost", "tenant", b.Tenant, "error", err)
	} else if err = errors.Join(err, proto.Unmarshal(data, &stored)); err != nil {
		return err
	}
	return k.cfg.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Webhooks.Unshelve(t, b, stored.Events) })
}

func (k *Keeper) sweepBacklogs(ctx context.Context) error {
	old := batchName(time.Now().Add(-batchGrace))
	named, err := ledger.Read(ctx, k.cfg.Ledger, ledger.Latest, func(s *rules.State) (map[string]bool, error) { return s.Webhooks.BatchObjects(), nil })
	if err = errors.Join(err, k.cfg.CheckStore(ctx), k.cfg.Term.AwaitBackup(ctx)); err != nil {
		return err
	}
	var garbage []string
	for object, err := range k.cfg.Store.List(ctx, eventsPrefix, "") {
		if err != nil {
			return err
		} else if !named[object.Name] {
			garbage = append(garbage, object.Name)
		}
	}
	passed := k.batches.Passed(k.cfg.Ledger, garbage)
	return deleteAll(ctx, k.cfg.Store, slices.DeleteFunc(garbage, func(name string) bool { return name >= old || !passed[name] }))
}
