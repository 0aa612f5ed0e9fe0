package fixity

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	objectsAtOnce = 4
	// freshFor is well within the time for which the ledger remembers a deletion.
	freshFor = 10 * time.Minute
)

// An item is some objects of a crawl that are checked together. archive.Item explains the methods.
type item interface {
	Key() string
	Name() string
	Bytes() int64
	MayHave(object string) bool
	Objects(archive.PieceReader) ([]archive.Object, error)
}

// walk visits the wanted items of a crawl, in the order of their keys.
func (k *keeper) walk(ctx context.Context, c ledger.Crawl, wanted func(item) (bool, error), visit func(item) error) error {
	return walkWith(k.reader(ctx), c, wanted, visit)
}

func walkWith(read archive.PieceReader, c ledger.Crawl, wanted func(item) (bool, error), visit func(item) error) error {
	if err := walkImport(c.Head.GetPosition().GetImport(), read, wanted, visit); err != nil {
		return err
	}
	return archive.Walk(c.Files, read, func(it archive.Item) (bool, error) { return wanted(it) }, func(it archive.Item) error { return visit(it) })
}

func after(key string) func(item) (bool, error) {
	return func(it item) (bool, error) { return it.Key() > key, nil }
}

// errPause ends a walk that will go on later.
var errPause = errors.New("enough for now")

// second returns the replica, or nil if there is none or it is away.
func (k *keeper) second() *side {
	if k.replicaIsUp.Load() {
		return k.replica
	}
	return nil
}

// reader reads lists and indexes from wherever they are sound.
func (k *keeper) reader(ctx context.Context) archive.PieceReader {
	return func(p archive.Piece) ([]byte, error) {
		for _, ref := range []*wire.Ref{p.Ref, p.Twin} {
			if data := soundPiece(ctx, p, ref, k.main, k.second()); data != nil {
				return data, nil
			}
		}
		data, err := k.main.insist(ctx, p)
		if pack.IsDamage(err) && p.Twin != nil {
			data, err = k.main.insist(ctx, archive.Piece{Ref: p.Twin})
		}
		return data, passable(err)
	}
}

// passable lets a walk pass over a list that is withheld, as it does over a damaged one. Only confirm gives a crawl its warning.
func passable(err error) error {
	if store.IsWithheld(err) {
		return errors.Join(err, pack.ErrDamaged)
	}
	return err
}

// counting has a reader count its failures. A walk passes over what a damaged list names, even if that damage soon passes.
func counting(failures *int, read archive.PieceReader) archive.PieceReader {
	return func(p archive.Piece) ([]byte, error) {
		data, err := read(p)
		if err != nil {
			*failures++
		}
		return data, err
	}
}

// A batch checks some objects side by side.
type batch struct {
	*keeper
	began  time.Time         // before its crawls were read
	pace   func(bytes int64) // of reading
	only   func(object string) bool
	copies bool // the store's objects are read only as far as the replica needs them, and that must succeed

	unchecked sync.Map // by crawl

	refused atomic.Bool // the store has not taken a repair for which all pieces were at hand
	unread  int         // lists, so that it may not know all objects
	ctx     context.Context
	objects *contain.Group
	open    contain.Tasks // the same, but it can be waited for in between
	mu      sync.Mutex
	found   *wire.Findings
}

func (k *keeper) newBatch(ctx context.Context) *batch {
	b := &batch{keeper: k, began: time.Now(), pace: func(int64) {}, only: func(string) bool { return true }, found: new(wire.Findings)}
	b.objects, b.ctx = contain.WithContext(ctx)
	b.objects.SetLimit(objectsAtOnce)
	return b
}

// add returns once the item's last object has begun.
func (b *batch) add(c ledger.Crawl, it item) error {
	objects, err := it.Objects(counting(&b.unread, b.reader(b.ctx)))
	for _, o := range objects {
		if b.only(o.Name()) && b.ctx.Err() == nil {
			b.open.Add(1)
			b.objects.Go(func() error {
				defer b.open.Done()
				found, err := b.check(c, o)
				b.mu.Lock()
				defer b.mu.Unlock()
				b.found = b.found.Plus(found)
				return err
			})
		}
	}
	return errors.Join(err, b.ctx.Err())
}

// end waits for all objects. It takes the error of the walk, and fails unless all that was added has been checked.
func (b *batch) end(ctx context.Context, walked error) error {
	err := b.objects.Wait()
	if err == nil && !errors.Is(walked, errPause) {
		err = walked
	}
	if b.found.Restored+b.found.Mended > 0 {
		err = errors.Join(err, b.Term.Update(ctx, func(s *rules.State, t *rules.Tx) { s.Checks.CountRepairs(t, b.found) }))
	}
	return err
}

// check leaves a sound copy of an object on each side, or else gives its crawl a warning. It fails only if it cannot tell which.
func (b *batch) check(c ledger.Crawl, o archive.Object) (*wire.Findings, error) {
	found, replica := &wire.Findings{Objects: 1}, b.second()
	var sum []byte // of the store's copy, if that has been found sound and the replica can tell its own
	if b.copies {
		replica = b.replica
	} else {
		var doubt doubt
		doubt, sum = b.scanMain(o)
		if doubt.withheld {
			found.Cold = 1
		}
		written, lost, failure := b.repair(c, o, doubt, b.main, replica)
		if written {
			found.Restored = 1
			b.Log.Warn("an object was damaged or missing, and has been restored", "crawl", c.ID, "object", o.Name())
		} else if failure != nil {
			if errors.Is(failure, store.ErrFull) {
				b.refused.Store(true)
			}
			if damaged, err := b.confirm(c, slices.Concat(lost, doubt.suspects), failure); store.IsWithheld(err) {
				found.Cold = 1
			} else if damaged || err != nil {
				found.Damaged = 1
				return found, err
			}
		}
	}
	if err := b.forgetDamage(c.ID, o.Name()); err != nil || b.Replica == nil {
		return found, err
	} else if replica == nil {
		return found, b.leaveUnchecked(c.ID)
	}
	doubt := b.judgeCold(o, replica.scan(b.ctx, o, b.pace, io.Discard), sum)
	written, lost, failure := b.repair(c, o, doubt, replica, b.main)
	switch {
	case doubt.withheld:
		found.ColdReplicated = 1
	case failure == nil:
		if found.Replicated = 1; written && !doubt.absent {
			found.Mended = 1
			b.Log.Warn("an object of the replica was damaged, and has been mended", "crawl", c.ID, "object", o.Name())
		}
	case b.copies:
		if damaged, err := b.confirm(c, lost, failure); store.IsWithheld(err) { // The copy stays owed.
			b.complain(b.ctx, "copy "+o.Name()+" to the replica", err)
		} else if !damaged || err != nil {
			return found, errors.Join(failure, err)
		}
	default:
		b.complain(b.ctx, "mend the replica", errors.Join(failure, b.revokeReceipts(b.ctx, c.ID)))
		return found, errors.Join(b.Term.Update(b.ctx, func(s *rules.State, t *rules.Tx) { s.Checks.OweReplica(t, c.ID) }), b.leaveUnchecked(c.ID))
	}
	return found, nil
}

// leaveUnchecked has the replica's copy of a crawl read once that answers.
func (b *batch) leaveUnchecked(id string) error {
	if _, noted := b.unchecked.LoadOrStore(id, true); noted {
		return nil
	}
	return b.Term.Update(b.ctx, func(s *rules.State, t *rules.Tx) { s.Checks.SetUnchecked(t, id, true) })
}

// repair writes an object again, unless a doubt proves unfounded. If it fails for lack of a piece, it returns that.
func (b *batch) repair(c ledger.Crawl, o archive.Object, doubt doubt, to, from *side) (written bool, lost archive.Object, _ error) {
	if len(doubt.suspects) == 0 && !doubt.long || doubt.unknown != nil {
		return false, nil, doubt.unknown
	}
	d := &draft{ctx: b.ctx, object: o, other: from, main: b.main}
	if !doubt.absent || o[0].Shared { // The repair of another file may come first.
		d.old = to
	}
	err := to.alone(b.ctx, o.Name(), func() error {
		wrong := slices.IndexFunc(doubt.suspects, func(p archive.Piece) bool { return soundPiece(b.ctx, p, p.Ref, d.old) == nil })
		if wrong < 0 && !doubt.long {
			return nil
		}
		needed, err := b.needs(b.ctx, c, o.Name())
		if !needed || err != nil {
			return err
		}
		if wrong >= 0 { // Most uploads that would fail need not begin.
			_, err = d.chunkAt(doubt.suspects[wrong].Offset)
		}
		if err == nil {
			err = d.measure()
		}
		if err != nil {
			return err
		}
		upload := b.ctx
		if !doubt.absent {
			upload = store.Replacing(upload)
		}
		failure := to.Put(upload, o.Name(), d, d.size)
		// The crawl may have lost the object meanwhile. That is seen to even if the term has ended.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(b.ctx), failureRest)
		defer cancel()
		if needed, err = b.needs(ctx, c, o.Name()); !needed && err == nil {
			return errors.Join(to.Delete(ctx, o.Name()), b.owePruning(ctx, c.ID, to))
		}
		written = failure == nil
		return failure
	})
	return written, d.lost, err
}

// owePruning follows a write to a side that a crawl's deletion has overtaken. In a bucket with versions, deleting that only hides it.
func (k *keeper) owePruning(ctx context.Context, id string, written *side) error {
	if written != k.replica {
		return nil
	}
	return k.Ledger.Update(ctx, ledger.OwnWork, func(s *rules.State, t *rules.Tx) error {
		s.Checks.OwePruning(t, id)
		return nil
	})
}

// needs is false if a crawl has been deleted or thinned since it was read, and has lost an object for good.
func (b *batch) needs(ctx context.Context, c ledger.Crawl, object string) (bool, error) {
	if err := b.Ledger.Sync(ctx, ledger.Latest); err != nil {
		return true, err
	}
	mayBePruned := c.Record.GetSchedule() != "" && !ledger.Ask(b.Ledger, (*rules.Crawls).Has, c.ID) // Its mark may have retired.
	if time.Since(b.began) < freshFor && !b.Ledger.IsGone(c.ID) && !mayBePruned {
		return true, nil
	}
	now, err := b.catalog.Needed(ctx, "", c.ID)
	if err == nil && slices.EqualFunc(now.Files, c.Files, func(a, b *wire.SealedFile) bool { return proto.Equal(a, b) }) {
		return true, nil
	} else if err == nil {
		var names map[string]bool
		if names, err = b.namesOf(ctx, now, func(it item) bool { return it.MayHave(object) }); names[object] || pack.IsDamage(err) {
			return true, nil
		}
	}
	if err != nil && !errors.Is(err, ledger.ErrNoCrawl) {
		return true, err
	}
	return false, b.Term.AwaitBackup(ctx)
}

// namesOf returns the objects of some of a crawl's items, and their receipts. It fails unless it knows them all.
func (k *keeper) namesOf(ctx context.Context, c ledger.Crawl, chosen func(item) bool) (map[string]bool, error) {
	names, read := map[string]bool{}, k.reader(ctx)
	if _, err := archive.Files(ctx, k.Store, c.Files, func(*wire.SealedFile) bool { return true }); err != nil {
		return nil, err
	}
	return names, k.walk(ctx, c, after(""), func(it item) (unread error) {
		if !chosen(it) {
			return nil
		}
		objects, err := it.Objects(func(p archive.Piece) ([]byte, error) {
			data, err := read(p)
			unread = errors.Join(unread, err)
			return data, err
		})
		for _, o := range objects {
			names[o.Name()] = true
		}
		names[receiptOf(it.Name())] = true
		return errors.Join(err, unread)
	})
}

// confirm gives a crawl its warning if one of some pieces is damaged in the store. Otherwise it fails if one is withheld.
func (b *batch) confirm(c ledger.Crawl, suspects archive.Object, unrepaired error) (damaged bool, withheld error) {
	for _, p := range suspects {
		_, damage := b.main.insist(b.ctx, p)
		if damage == nil {
			continue
		} else if store.IsWithheld(damage) {
			withheld = damage
			continue
		} else if !pack.IsDamage(damage) {
			return false, damage
		} else if needed, err := b.needs(b.ctx, c, p.Object); !needed || err != nil {
			return false, err
		}
		b.Log.Warn("an object is damaged or missing", "crawl", c.ID, "object", p.Object, "offset", p.Offset, "error", errors.Join(damage, unrepaired))
		return true, b.Ledger.NoteDamage(b.ctx, c.ID, p.Ref)
	}
	return false, withheld
}

// forgetDamage takes a sound object out of its crawl's warning. Upkeep would do so too, but later.
func (b *batch) forgetDamage(id, object string) error {
	for _, place := range ledger.Ask(b.Ledger, (*rules.Checks).Damage, id) {
		if place.Object == object && archive.IsSound(b.ctx, b.Store, place) {
			return b.Term.Update(b.ctx, func(s *rules.State, t *rules.Tx) { s.Checks.ForgetDamage(t, id, place) })
		}
	}
	return nil
}
