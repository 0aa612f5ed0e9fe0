package backup

// This file gives a raft group its epoch in the store, and closes all others.

import (
	"context"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// claim gives the group an epoch with a higher number than any other group's, and passes each epoch that it
// has closed to closed. The listing that it returns has every object that those can have called backed up.
func (w *Backup) claim(ctx context.Context, closed func(epoch)) (epoch, []object, error) {
	// Good disks know what the first listing would show. If they are wrong, the next one says so.
	all, err := []object{{epoch: w.record.epoch(), kind: kindClaim}}, error(nil)
	if w.record.GetEpoch() == 0 {
		all, err = w.objects.list(ctx)
	}
	stored := map[object]bool{} // by this call: what is merely listed may not survive a power loss
	for ; err == nil; all, err = w.objects.list(ctx) {
		claimed, markers := w.markers(all)
		markers = slices.DeleteFunc(markers, func(o object) bool {
			return stored[o] && slices.ContainsFunc(all, func(listed object) bool { return listed.epoch == o.epoch && listed.kind == o.kind })
		})
		if len(markers) == 0 {
			return claimed, all, nil
		}
		if err := w.agreeOn(ctx, claimed.number, all); err != nil {
			return epoch{}, nil, err
		}
		if err := each(ctx, markers, func(ctx context.Context, _ int, o object) error {
			return w.objects.put(store.ToBeListed(ctx), o, body{})
		}); err != nil {
			return epoch{}, nil, err
		}
		for _, o := range markers {
			stored[o] = true
			if o.kind == kindClosed {
				closed(o.epoch)
			}
		}
	}
	return epoch{}, nil, err
}

// markers returns the epoch that the group should have, and the objects that make it the group's.
func (w *Backup) markers(all []object) (claimed epoch, markers []object) {
	claimed = epoch{w.bid(), w.group.Load()}
	for _, o := range all {
		if o.epoch.group == claimed.group {
			continue
		}
		claimed.number = max(claimed.number, o.epoch.number+1)
		if o.isOfUsedEpoch() {
			markers = append(markers, object{epoch: o.epoch, kind: kindClosed})
		}
	}
	return claimed, append(slices.Compact(markers), object{epoch: claimed, kind: kindClaim})
}

// bid returns the only number under which the group can open its epoch while the record stays as it is.
func (w *Backup) bid() int64 {
	if w.isOwn(w.record) {
		return max(w.record.Epoch, w.record.Bid)
	}
	return max(w.record.GetEpoch()+1, w.record.GetBid())
}

// agreeOn makes a number the group's bid. If one coordinator closed a second set's epoch while another
// opened the one that this set has closed, both sets would stop. It also fails if the coordinators
// have bootstrapped again since the listing was made, so that a slow one never closes its successors' epoch.
func (w *Backup) agreeOn(ctx context.Context, number int64, all []object) error {
	if number == w.bid() {
		ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
		defer cancel()
		_, err := apply(ctx, w.KV, kv.Txn{If: []kv.Condition{w.record.unchanged()}})
		return err
	}
	// Two sets could outbid each other for ever, so each pauses the longer the more often it has lost.
	for _, o := range all {
		if o.kind == kindClosed && o.epoch.group == w.group.Load() {
			wait.Sleep(ctx, rand.N(openerTimeout))
		}
	}
	next := new(wire.BackupRecord)
	proto.Merge(next, w.record.BackupRecord)
	next.Bid = number
	written, err := w.record.replace(ctx, w.KV, next)
	if err == nil {
		w.record = written
	}
	return err
}
