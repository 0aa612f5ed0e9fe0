package witness

// This file opens an epoch. Any coordinator of the new group may try, and may die at
// any step: each write to the ledger depends on the record that its try began with.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	// A transaction of a restore is full at either of these.
	txnKeys, txnBytes = 1024, 1 << 20
	// openerTimeout bounds one of those transactions. After as long without any, another coordinator takes over.
	openerTimeout = 3 * time.Second
)

// open makes a ledger, which has these entries at this revision, ready for use by the attached group.
func (w *Witness) open(ctx context.Context, entries []kv.Entry, revision int64) error {
	began := time.Now()
	claimed, all, err := w.claim(ctx, func(claimed epoch, all []object) error { return w.speakForGroup(ctx, revision, claimed, all) })
	full := errors.Is(err, store.ErrFull)
	if full {
		claimed, all, err = w.closeByDeleting(ctx, all)
	}
	if err != nil {
		return err
	}
	closedAt, values, stored := time.Now(), durableValues(entries), latest(all)
	if len(stored) > 0 && stored[0].epoch.group == w.group {
		return errOvertaken // the epoch was opened after these entries were read
	}
	noted, notedAt := w.comparable(revision, all)
	restoring := isBehind(noted, notedAt, stored)
	if !restoring {
		restoring, err = w.hasDiverged(ctx, entries, noted, stored, true)
		if err != nil {
			return err
		}
	}
	if restoring {
		values, err = w.objects.load(ctx, stored)
		if err != nil {
			return err
		}
		// A worker whose lease the store never saw may have requests open until that runs out.
		wait.Sleep(ctx, time.Until(w.attachedAt.Add(timing.LeaseTTL)))
		if w.record.GetGroup() != w.group { // Those who wrote what is restored may still run, and must stop answering first.
			wait.Sleep(ctx, time.Until(closedAt.Add(noticeTime)))
		}
		rules.MarkLostLeases(values, claimed.number)
	}
	next := &wire.WitnessRecord{Epoch: claimed.number, Group: claimed.group, Restoring: restoring}
	if !restoring { // A restored ledger had nothing unwitnessed until its record was written.
		next.WitnessedBefore = cmp.Or(w.record.GetWitnessed(), w.record.GetWitnessedBefore(), w.record.revision)
	}
	var witnessed map[string][]byte
	if full {
		next.UnclaimedAfter, witnessed = lastName(stored), maps.Clone(values)
	}
	next.Former, next.FormerRevision = cmp.Or(w.record.WitnessRecord, &wire.WitnessRecord{}), revision // An empty one lacks every object.
	switch {
	case restoring:
		last := stored[len(stored)-1]
		next.Former, next.FormerRevision = &wire.WitnessRecord{Epoch: last.epoch.number, Group: last.epoch.group, Witnessed: last.to}, last.to
	case !full: // It keeps only the first, or the record could grow without end.
		for next.Former.GetFormer() != nil {
			next.Former, next.FormerRevision = next.Former.Former, next.Former.FormerRevision
		}
	case w.record.GetGroup() == w.group && w.record.GetUnclaimedAfter() != "" && w.record.Former != nil: // A try that failed has stored nothing.
		next.Former, next.FormerRevision = w.record.Former, w.record.FormerRevision
	}
	if full && !restoring && len(stored) > 0 {
		witnessed, err = w.loadIncluded(ctx, entries, next, stored)
		if err == nil {
			err = w.keepShown(ctx, entries, next, all, witnessed)
		}
		if err != nil {
			return err
		}
	}
	if err := rules.PrepareHeads(values, claimed.number, witnessed); err != nil {
		return err
	}
	opening, err := w.record.replace(ctx, w.KV, next)
	if err != nil {
		return err
	}
	// Only now has the group agreed on its number, so its coordinators use up one spare between them.
	if full {
		if err := w.useSpare(ctx, opening, all); err != nil {
			return err
		}
	}
	if err := w.rewrite(ctx, opening, entries, values); err != nil {
		return err
	}
	opened := proto.CloneOf(next)
	opened.Restoring, opened.Open = false, true
	_, err = opening.replace(ctx, w.KV, opened)
	if err == nil && restoring {
		w.cfg.Log.Warn("ledger: the coordinators' disks were behind the store, and have been restored from it",
			"keys", len(values), "through", lastName(stored), "took", time.Since(began).Round(time.Millisecond))
	}
	return err
}

// claim gives the group an epoch with a higher number than any other group's, and closes
// the others. The listing that it returns has every object that they can have called witnessed.
// If the store is full, it returns a listing with store.ErrFull. It stores nothing for a listing unless allow returns nil.
func (w *Witness) claim(ctx context.Context, allow func(claimed epoch, all []object) error) (epoch, []object, error) {
	checkCtx, cancel := withTimeout(ctx, 0)
	defer cancel()
	if err := w.cfg.CheckStore(checkCtx); err != nil {
		return epoch{}, nil, err
	}
	stored := map[object]bool{} // by this call: what is merely listed may not survive a power loss
	for {
		all, err := w.objects.list(ctx)
		if err != nil {
			return epoch{}, nil, err
		}
		claimed, markers := w.markers(all)
		// An epoch in use cannot take a higher number, and a restore would prefer the other's objects.
		if slices.ContainsFunc(all, func(o object) bool {
			return o.kind == kindClaim && o.epoch.group != w.group && o.epoch.number > claimed.number
		}) {
			return epoch{}, nil, errClosed
		}
		markers = slices.DeleteFunc(markers, func(o object) bool { return stored[o] })
		if len(markers) == 0 {
			return claimed, all, nil
		}
		// If its coordinators have convened again meanwhile, this group must not close their epoch.
		if err := w.checkQuorum(ctx); err != nil {
			return epoch{}, nil, err
		}
		if err := allow(claimed, all); err != nil {
			return epoch{}, nil, err
		}
		for _, o := range markers {
			if o.kind == kindClaim { // It makes all older spares useless, and the store may fill up at any time.
				err = w.objects.setAside(ctx, claimed, all)
				if err == nil { // So this set's next epoch finds them, and takes a higher number than a claim that lands late.
					err = w.checkQuorum(ctx)
				}
			}
			if err == nil {
				err = w.objects.put(ctx, o, nil)
			}
			if err != nil {
				return epoch{}, all, err
			}
			stored[o] = true
		}
	}
}

// speakForGroup returns nil if no other coordinator of the group has opened an epoch, or will open one that a second set
// has outbid. If this one closed the second set's epoch while its own group took a closed one, both sets would stop.
func (w *Witness) speakForGroup(ctx context.Context, revision int64, claimed epoch, all []object) error {
	var own, others int64
	for _, o := range all {
		if o.epoch.group != w.group {
			others = o.epoch.number
		} else if o.try == 0 { // Its claim may be gone, but the marker that closes it stays.
			own = o.epoch.number
		}
	}
	if own == 0 || own > others || w.outbidding == claimed {
		ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
		defer cancel()
		_, err := apply(ctx, w.KV, kv.Txn{If: []kv.Condition{w.record.unchanged()}})
		return err
	}
	// Writing the record again makes every try start over, and see the second set. It also adds a revision, which must not hide a lack.
	same := &wire.WitnessRecord{}
	proto.Merge(same, w.record.WitnessRecord)
	noted, notedAt := w.comparable(revision, all)
	same.Open, same.Restoring = false, same.Restoring || isBehind(noted, notedAt, latest(all))
	_, err := w.record.replace(ctx, w.KV, same)
	if err == nil { // Two sets could outbid each other for ever, so each pauses for longer and longer.
		wait.Sleep(ctx, time.Duration(rand.Float64()*float64(w.outbids)*float64(openerTimeout)))
		w.outbidding, w.outbids = claimed, w.outbids+1
	}
	return cmp.Or(err, errOvertaken)
}

// closeByDeleting stands in for claim while the store is full, and can record nothing but deletions.
// It closes the other epochs by deleting their claims, and returns a spare epoch and a listing.
func (w *Witness) closeByDeleting(ctx context.Context, all []object) (epoch, []object, error) {
	spare, err := w.spareEpoch(all)
	if err == nil {
		err = w.checkQuorum(ctx)
	}
	if err == nil {
		err = w.objects.deleteIf(ctx, all, func(o object) bool { return o.kind == kindClaim && o.epoch.group != w.group })
	}
	if err == nil {
		all, err = w.objects.list(ctx)
	}
	return spare, all, err
}

// spareEpoch picks a number that an earlier claim has set aside. It must never be used twice, whatever disks come
// next, so its spare is deleted before the epoch opens. Its offer stays, so that the next claim goes beyond it.
func (w *Witness) spareEpoch(all []object) (epoch, error) {
	spares, used := offered(all)
	used = max(used, w.record.GetEpoch())
	for _, o := range all {
		if o.try == 0 {
			used = max(used, o.epoch.number)
		}
	}
	if w.record.epoch() == (epoch{used, w.group}) {
		return w.record.epoch(), nil // An earlier try took it, and failed later on.
	}
	// Only the highest are sure to follow every claim, also one that has been deleted or is on its way.
	spares = slices.CompactFunc(spares, func(a, b object) bool { return a.epoch.number == b.epoch.number })
	for _, o := range spares[max(0, len(spares)-spareEpochs):] {
		if o.epoch.number > used {
			return epoch{o.epoch.number, w.group}, nil
		}
	}
	return epoch{}, fmt.Errorf("the coordinators have convened too often since it had room: %w", store.ErrFull)
}

// useSpare deletes all spares up to the epoch's number, which closes the earlier epochs for good: see guard.
// Until then one may have gone on, if its claim landed late. So if the store has gained objects, the opening starts over.
func (w *Witness) useSpare(ctx context.Context, opening record, all []object) (err error) {
	doomed := func(o object) bool { return o.isSpareUpTo(opening.Epoch) }
	for err == nil && slices.ContainsFunc(all, doomed) {
		if err = w.objects.deleteIf(ctx, all, doomed); err == nil {
			all, err = w.objects.list(ctx)
		}
	}
	if err != nil || lastName(latest(all)) == opening.UnclaimedAfter {
		return err
	}
	return errOvertaken
}

// claimLate claims an epoch that was opened while the store was full. Users need the cluster then, to
// delete a crawl. Until now the epoch has shown and collected nothing new, so the delay did no harm.
func (w *Witness) claimLate(ctx context.Context, own record) error {
	// An epoch that has objects has been claimed. Storing its claim again could undo a successor's deletion.
	all, err := w.objects.listFor(ctx, own.epoch())
	if err != nil || slices.ContainsFunc(all, func(o object) bool { return o.hasData() && o.epoch == own.epoch() }) {
		return err
	}
	if hasSuccessor(all, own.epoch()) {
		return errClosed
	}
	claimed, all, err := w.claim(ctx, func(epoch, []object) error { return nil }) // The group has long agreed on its number.
	if err != nil {
		return err
	}
	// Lower epochs may have gained objects, but useSpare had closed them by then. Any others belong to other coordinators.
	if stored := latest(all); len(stored) > 0 && stored[0].epoch != claimed && stored[0].epoch.number >= claimed.number {
		return errClosed
	}
	return nil
}

func lastName(stored []object) string {
	if len(stored) == 0 {
		return "nothing"
	}
	return stored[len(stored)-1].name()
}

// markers returns the epoch that the group should have, and the objects that make it the group's.
func (w *Witness) markers(all []object) (claimed epoch, markers []object) {
	_, used := offered(all) // perhaps by this group, in an opening that started over
	claimed = epoch{max(w.record.GetEpoch(), used) + 1, w.group}
	if w.record.GetGroup() == w.group {
		claimed = w.record.epoch()
	}
	for _, o := range all {
		if o.epoch.group == w.group {
			continue
		}
		if claimed != w.record.epoch() || !w.record.GetOpen() { // An epoch that is in use keeps its number.
			claimed.number = max(claimed.number, o.epoch.number+1)
		}
		if o.kind == kindClaim || o.hasData() {
			markers = append(markers, object{epoch: o.epoch, kind: kindClosed})
		}
	}
	return claimed, append(slices.Compact(markers), object{epoch: claimed, kind: kindClaim})
}

// isBehind reports whether the store's latest objects have anything that the ledger lacks.
// Revisions can be compared only within an epoch. The ledger's own is no proof by itself,
// since an old disk may end in writes of a deposed leader that nobody else accepted.
func isBehind(own record, revision int64, stored []object) bool {
	switch {
	case len(stored) == 0:
		return false
	case own.GetRestoring():
		return true
	case own.epoch() != stored[0].epoch && own.GetUnclaimedAfter() != "":
		return own.UnclaimedAfter != lastName(stored) && (!own.Open || own.Former == nil || own.Epoch <= stored[0].epoch.number)
	case own.epoch() != stored[0].epoch:
		return own.GetEpoch() <= stored[0].epoch.number
	}
	return slices.ContainsFunc(stored, func(o object) bool { return o.to > revision || o.from > own.GetWitnessed() })
}

// comparable returns the record and the revision by which the ledger is compared with a listing's latest objects.
// An epoch that has closed the earlier ones ignores what has landed since, unless other disks have used a later spare, for they may
// have shown that. It then leaves those objects to the record before it, as does one whose opening on a full store was cut short.
func (w *Witness) comparable(revision int64, all []object) (record, int64) {
	own, stored := w.record, latest(all)
	_, used := offered(slices.DeleteFunc(slices.Clone(all), func(o object) bool { return o.epoch.group == w.group })) // as in listFor
	// Spares up to this number were used by these disks, or before they opened their epoch.
	ours := own.GetEpoch()
	for len(stored) > 0 && own.GetFormer() != nil && !own.Restoring && own.epoch() != stored[0].epoch {
		if !own.Open && own.Group != w.group && own.UnclaimedAfter != "" && landedSince(own.WitnessRecord, stored) {
			ours = own.Epoch - 1 // It may have left its spare to other disks.
		}
		if used <= ours && (own.UnclaimedAfter == "" || own.Open || own.UnclaimedAfter == lastName(stored)) {
			break
		}
		own, revision = record{WitnessRecord: own.Former}, own.FormerRevision
	}
	return own, revision
}

// landedSince reports whether the last object has landed since a record, or one of its former ones, was written on a full store.
func landedSince(own *wire.WitnessRecord, stored []object) bool {
	return own != nil && (own.UnclaimedAfter != "" && own.UnclaimedAfter != lastName(stored) || landedSince(own.Former, stored))
}

// hasDiverged is for a ledger that has as many revisions as the store, but never heard that the last object
// was stored. Its latest revisions may be a deposed leader's, and not those of the object. Only the contents can tell.
// A crawl that the ledger does not have is a sign only if missingCounts, since a later epoch may have deleted and forgotten it.
func (w *Witness) hasDiverged(ctx context.Context, entries []kv.Entry, noted record, stored []object, missingCounts bool) (bool, error) {
	if len(stored) == 0 {
		return false, nil
	}
	last := stored[len(stored)-1]
	if last.epoch != noted.epoch() || last.to <= noted.GetWitnessed() {
		return false, nil
	}
	changes, err := w.objects.get(ctx, last)
	if isLost(err) {
		return false, nil // nothing could be restored from it
	}
	own := make(map[string]kv.Entry, len(entries))
	for _, e := range entries {
		own[e.Key] = e
	}
	recent := missingCounts && last.kind == kindChanges && last.from == noted.GetWitnessed()
	return slices.ContainsFunc(changes, func(c *wire.LedgerChange) bool { return rules.Lacks(own, c, last.to, recent) }), err
}

// loadIncluded returns the store's values without the objects that landed after their epoch was closed, and that the ledger lacks.
func (w *Witness) loadIncluded(ctx context.Context, entries []kv.Entry, own *wire.WitnessRecord, stored []object) (map[string][]byte, error) {
	for ; own.Former != nil; own = own.Former {
		for former := (record{WitnessRecord: own.Former}); former.epoch() == stored[0].epoch && len(stored) > 1; stored = stored[:len(stored)-1] {
			diverged, err := w.hasDiverged(ctx, entries, former, stored, false)
			if err != nil {
				return nil, err
			}
			if !diverged && !isBehind(former, own.FormerRevision, stored) {
				break
			}
		}
	}
	return w.objects.load(ctx, stored)
}

// keepShown raises the heads among witnessed to those that the ledger has shown on a full store. They can be
// higher if the first snapshot of other disks has landed since, for that hides all objects of earlier epochs.
func (w *Witness) keepShown(ctx context.Context, entries []kv.Entry, next *wire.WitnessRecord, all []object, witnessed map[string][]byte) error {
	last := latest(all)[0].epoch
	for own := next.Former; own != nil; own = own.Former {
		i := slices.IndexFunc(all, func(o object) bool { return o.name() == own.UnclaimedAfter })
		// Of an epoch that the ledger does not follow, it may have shown less than the objects have.
		if !own.Open || i < 0 || all[i].epoch == last || !follows(own, all[i].epoch) {
			continue
		}
		shown, err := w.loadIncluded(ctx, entries, own, latest(all[:i+1]))
		if isLost(err) {
			return nil // A restore does not need those objects, so their loss must not stop a convening.
		}
		if err != nil {
			return err
		}
		return rules.KeepHigherHeads(witnessed, shown)
	}
	return nil
}

// follows reports whether a record, or one of its former ones, is of an epoch.
func follows(own *wire.WitnessRecord, e epoch) bool {
	return own != nil && (record{WitnessRecord: own}.epoch() == e || follows(own.Former, e))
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
func (w *Witness) rewrite(ctx context.Context, opening record, entries []kv.Entry, values map[string][]byte) error {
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
		if e.Key != rules.WitnessKey && (!keep || e.Unchecked || !bytes.Equal(value, e.Value)) {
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
func (w *Witness) othersAreWriting(ctx context.Context, after int64) (written bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	silence := time.AfterFunc(openerTimeout, stop)
	defer silence.Stop()
	err := w.KV.Watch(ctx, after, func(entries []kv.Entry) {
		written = true
		silence.Reset(openerTimeout)
		if slices.ContainsFunc(entries, func(e kv.Entry) bool { return e.Key == rules.WitnessKey }) {
			stop()
		}
	})
	return written || errors.Is(err, kv.ErrCompacted)
}
