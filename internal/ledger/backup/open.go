package backup

// This file opens an epoch. Any coordinator of the new group may try, and may die at
// any step: each write to the ledger depends on the record that its try began with.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A transaction of a restore is full at either of these.
	txnKeys, txnBytes = 1024, 1 << 20
	// openerTimeout bounds one of those transactions. After as long without any, another coordinator takes over.
	openerTimeout = 3 * time.Second
)

// A plan is how an epoch is to be opened.
type plan struct {
	epoch    epoch
	values   map[string][]byte // that the ledger is to have, by key
	restored string            // the last of the objects that they come from, if the ledger was behind
	renewed  time.Time         // no former coordinator has renewed a lease since
}

// open makes a ledger, which has these entries at this revision, ready for use by the attached group.
func (w *Backup) open(ctx context.Context, entries []kv.Entry, revision int64) error {
	var p plan
	planning, stop := w.untilOvertaken(store.Hurried(ctx), revision)
	steps, stepCtx := errgroup.WithContext(planning)
	steps.Go(func() error { return w.checkStore(stepCtx) })
	steps.Go(func() (err error) {
		p, err = w.plan(stepCtx, entries, revision)
		return err
	})
	err := steps.Wait()
	if err = cmp.Or(stop(), err); err != nil {
		return err
	}
	if p.restored != "" || w.cfg.Bootstrapping().Doubtful {
		rules.MarkLostLeases(p.values, p.epoch.number, time.Since(p.renewed))
	} else if w.record.GetOpen() { // An opening that was cut short may have deleted some of it.
		rules.KeepInventory(p.values, entries)
	}
	if p.restored == "" {
		rules.KeepChangeNotes(p.values, entries, w.record.GetWitnessed())
	}
	if err := rules.PrepareHeads(p.values, p.epoch.number); err != nil {
		return err
	}
	opening, err := w.record.replace(ctx, w.KV, &wire.BackupRecord{Epoch: p.epoch.number, Group: p.epoch.group, Restoring: p.restored != ""})
	if err != nil {
		return err
	}
	if err := w.rewrite(ctx, opening, entries, p.values); err != nil {
		return err
	}
	_, err = opening.replace(ctx, w.KV, &wire.BackupRecord{Epoch: p.epoch.number, Group: p.epoch.group, Open: true, UnrenewedMs: time.Since(p.renewed).Milliseconds()})
	if err == nil && p.restored != "" {
		w.cfg.Log.Warn("ledger: the coordinators' disks were behind the store, and have been restored from it",
			"keys", len(p.values), "through", p.restored, "took", time.Since(w.attachedAt).Round(time.Millisecond))
	}
	return err
}

// untilOvertaken returns a context that ends once another coordinator has begun to open the epoch, so that
// one whom the store fails serves as soon as the others. In that case stop returns errOvertaken.
func (w *Backup) untilOvertaken(ctx context.Context, after int64) (_ context.Context, stop func() error) {
	ctx, cancel := context.WithCancel(ctx)
	var overtaken error
	var watch sync.WaitGroup
	watch.Go(func() {
		_ = w.KV.Watch(ctx, after, func(entries []kv.Entry) { // Without it, the try fails at its next write.
			if found, _ := findRecord(entries); w.isOwn(found) {
				overtaken = errOvertaken
				cancel()
			}
		})
	})
	return ctx, func() error {
		cancel()
		watch.Wait()
		return overtaken
	}
}

func (w *Backup) checkStore(ctx context.Context) error {
	ctx, cancel := withTimeout(ctx, 0)
	defer cancel()
	return w.objects.repeats.do(ctx, w.cfg.CheckStore)
}

// checkBaton comes before the first write, so that a copy of the cluster leaves another copy's ledger store alone.
// A fresh copy still has the baton. So coordinators at other addresses than their disks' last ones leave a rival the time to renew that.
func (w *Backup) checkBaton(ctx context.Context) error {
	if w.cfg.Baton == nil {
		return nil
	}
	check := func() (store.Hold, error) {
		ctx, cancel := withTimeout(ctx, 0)
		defer cancel()
		return w.cfg.Baton.Check(ctx)
	}
	hold, err := check()
	if err != nil || hold.RivalsTurn() == 0 {
		return err
	}
	claim, err := w.objects.get(ctx, object{epoch: w.record.epoch(), kind: kindClaim})
	if err != nil && !isLost(err) {
		return err
	} else if slices.ContainsFunc(claim.GetCoordinators(), func(address string) bool { return slices.Contains(w.cfg.Coordinators, address) }) {
		return nil
	}
	wait.Sleep(ctx, hold.RivalsTurn())
	_, err = check()
	return err
}

// plan claims an epoch, and compares the ledger with the store. It returns once former coordinators have had their notice.
func (w *Backup) plan(ctx context.Context, entries []kv.Entry, revision int64) (plan, error) {
	former := notice{objects: w.objects, tell: w.cfg.Tell, untold: &w.untold}
	defer former.calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := w.checkBaton(ctx); err != nil {
		return plan{}, err
	}
	claimed, all, err := w.claim(ctx, func(closed epoch) { former.give(ctx, closed) })
	if err != nil {
		return plan{}, err
	}
	p, stored := plan{epoch: claimed, values: durableValues(entries)}, latest(all)
	restored, err := w.restore(ctx, entries, revision, stored)
	if err != nil {
		return plan{}, err
	}
	if restored != nil {
		p.values, p.restored = restored, stored[len(stored)-1].name()
	}
	former.calls.Wait()
	if restored != nil {
		// These may be other machines, on which the former addresses mean something else.
		wait.Sleep(ctx, time.Until(former.deadline))
	}
	if restored != nil && w.record.GetEpoch() == 0 && !w.cfg.Bootstrapping().Overridden { // The disks were empty, so the former coordinators may still have theirs.
		w.outwait(ctx, &former)
	}
	p.renewed = w.lastRenewal(&former)
	return p, ctx.Err()
}

func (w *Backup) lastRenewal(former *notice) time.Time {
	if former.mayRun.Load() {
		return time.Now()
	}
	return cmp.Or(w.cfg.Bootstrapping().QuorumEnded, w.attachedAt)
}

// restore returns the values of the store's latest objects, or nil if the ledger has all of those.
func (w *Backup) restore(ctx context.Context, entries []kv.Entry, revision int64, stored []object) (map[string][]byte, error) {
	found, err := w.compare(ctx, entries, revision, stored)
	if err != nil || found == upToDate {
		return nil, err
	}
	values, err := w.objects.load(ctx, stored)
	if found == unmarked && err == nil && maps.EqualFunc(values, durableValues(entries), bytes.Equal) {
		return nil, nil // An idle cluster of an earlier release ends with a snapshot that nobody announced.
	}
	return values, err
}

// compare finds out how a ledger stands to the store's latest objects.
func (w *Backup) compare(ctx context.Context, entries []kv.Entry, revision int64, stored []object) (standing, error) {
	switch own := w.record; {
	case len(stored) == 0 && own.GetRestoring():
		return behind, errors.New("the copy from which the ledger was being restored is gone")
	case len(stored) > 0 && stored[0].epoch.group == w.group.Load():
		return behind, errOvertaken // The epoch was opened after these entries were read.
	case len(stored) == 0, failpoint.On("never-behind"):
		return upToDate, nil
	case own.GetRestoring():
		return behind, nil
	case own.epoch() == stored[0].epoch:
		return w.compareMarks(ctx, entries, revision, stored)
	case own.GetEpoch() > stored[0].epoch.number: // It was compared with them when its own epoch began.
		return upToDate, nil
	}
	return behind, nil
}

func durableValues(entries []kv.Entry) map[string][]byte {
	values := make(map[string][]byte, len(entries))
	for _, e := range entries {
		if rules.Durable(e.Key) {
			values[e.Key] = e.Value
		}
	}
	return values
}

// rewrite turns the ledger's entries into values, a bounded number in each transaction.
func (w *Backup) rewrite(ctx context.Context, opening record, entries []kv.Entry, values map[string][]byte) error {
	writes, revisions := differences(entries, values)
	for len(writes) > 0 {
		txn := kv.Txn{If: []kv.Condition{opening.unchanged()}}
		for size := 0; len(writes) > 0 && len(txn.Then) < txnKeys && size < txnBytes; writes = writes[1:] {
			txn.If = append(txn.If, kv.Condition{Key: writes[0].Key, Revision: revisions[writes[0].Key]})
			txn.Then = append(txn.Then, writes[0])
			size += len(writes[0].Value)
		}
		txnCtx, cancel := context.WithTimeout(ctx, openerTimeout)
		_, err := apply(txnCtx, w.KV, txn)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

// differences returns the writes that turn entries into values, and the revision of each key that exists.
func differences(entries []kv.Entry, values map[string][]byte) (writes []kv.Write, revisions map[string]int64) {
	revisions = make(map[string]int64, len(entries))
	for _, e := range entries {
		revisions[e.Key] = e.Revision
		value, keep := values[e.Key]
		if e.Key != rules.BackupKey && (!keep || e.Unchecked || !bytes.Equal(value, e.Value)) {
			writes = append(writes, kv.Write{Key: e.Key, Value: value, Delete: !keep})
		}
	}
	for key, value := range values {
		if revisions[key] == 0 {
			writes = append(writes, kv.Write{Key: key, Value: value})
		}
	}
	return writes, revisions
}

// othersAreWriting waits while another coordinator opens the epoch. It reports false
// if nothing has been written after a revision, since that coordinator may have died.
func (w *Backup) othersAreWriting(ctx context.Context, after int64) (written bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	silence := time.AfterFunc(openerTimeout, stop)
	defer silence.Stop()
	err := w.KV.Watch(ctx, after, func(entries []kv.Entry) {
		written = true
		silence.Reset(openerTimeout)
		if slices.ContainsFunc(entries, isRecord) {
			stop()
		}
	})
	return written || errors.Is(err, kv.ErrCompacted)
}
