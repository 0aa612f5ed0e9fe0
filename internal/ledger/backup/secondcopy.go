package backup

// A snapshot has the whole ledger, so losing both its copies must not be the end. The one
// before it stays as a second copy, with the changes that lead on from there gathered into one object.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

func dataOf(e epoch, all []object) []object {
	return slices.DeleteFunc(slices.Clone(all), func(o object) bool { return !o.hasData() || o.epoch != e })
}

func withoutLastSnapshot(data []object) []object {
	for i, o := range slices.Backward(data) {
		if o.kind == kindSnapshot {
			return slices.Concat(data[:i], data[i+1:])
		}
	}
	return data
}

// chainTo is chain for objects that must reach a revision.
func chainTo(data []object, revision int64) ([]object, error) {
	if len(data) == 0 || data[len(data)-1].to < revision {
		return nil, fmt.Errorf("the store lacks revision %d: %w", revision, pack.ErrDamaged)
	}
	return chain(data)
}

// makeSecondCopy takes one epoch's objects from before a new snapshot, and returns the names of those to keep.
// It also returns the revision of the snapshot among those, which is the earliest that a restore may have to go back to.
func (s objects) makeSecondCopy(ctx context.Context, data []object, backedUp int64) (_ map[string]bool, firm int64, _ error) {
	isRecent := func(o object) bool { return o.kind == kindChanges && o.to > backedUp }
	picked, err := chainTo(slices.DeleteFunc(slices.Clone(data), isRecent), backedUp)
	if err != nil {
		return nil, 0, err
	}
	if len(picked) > 2 {
		if joined, err := s.join(ctx, picked[1:]); err == nil {
			picked = []object{picked[0], joined}
		} else if isLost(err) {
			return nil, 0, err
		}
	}
	kept := map[string]bool{}
	for _, o := range data {
		kept[o.name()] = isRecent(o)
	}
	for _, o := range picked {
		kept[o.name()] = true
	}
	return kept, picked[0].to, nil
}

// join stores changes that follow each other as one object. A name must have one content, which is all that
// changed in its range. A later object may begin before the first does, so the range begins with the earliest.
func (s objects) join(ctx context.Context, changes []object) (object, error) {
	last := changes[len(changes)-1]
	joined := object{epoch: last.epoch, kind: kindChanges, from: last.from, to: last.to}
	for _, o := range changes {
		joined.from = min(joined.from, o.from)
	}
	contents, marks := make([][]*wire.LedgerChange, len(changes)), make([]uint64, len(changes))
	err := each(ctx, changes, func(ctx context.Context, i int, o object) error {
		content, err := s.get(ctx, o)
		contents[i], marks[i] = content.GetChanges(), content.GetMark()
		return err
	})
	if err != nil {
		return object{}, err
	}
	if joined.from == last.from { // It has all of them already.
		return last, nil
	}
	entries := map[string]kv.Entry{}
	for _, change := range slices.Concat(contents...) {
		e := kv.Entry{Key: change.Key, Value: change.Value}
		if !change.Deleted {
			e.Version = 1
		}
		entries[e.Key] = e
	}
	return joined, s.put(ctx, joined, body{slices.Collect(maps.Values(entries)), marks[len(marks)-1]})
}

// load returns the value of each key, as one epoch's objects have it. It turns to the second copy only if that is sure to lack nothing.
func (s objects) load(ctx context.Context, data []object) (map[string][]byte, error) {
	values, err := s.loadChain(ctx, data)
	secondCopy := withoutLastSnapshot(data)
	if _, lacking := chainTo(secondCopy, data[len(data)-1].to); isLost(err) && lacking == nil {
		if values, unread := s.loadChain(ctx, secondCopy); unread == nil {
			return values, nil
		}
	}
	return values, err
}
