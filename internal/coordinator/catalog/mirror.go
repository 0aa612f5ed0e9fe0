package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Mirror keeps a copy of the segments in a replica, whose files would be out of reach without their records.
type Mirror struct {
	Catalog
	Replica      store.Store
	AwaitWitness func(context.Context) error
	Restored     func(ctx context.Context, segment string) error
}

// Update gives each side the segments that it lacks, and deletes from the replica those that have been replaced.
// It goes by their names alone, unless it is to read them all.
func (m Mirror) Update(ctx context.Context, readAll bool) (failed error) {
	holders := map[string][2]bool{}
	for side, s := range []store.Store{m.Replica, m.Store} {
		for object, err := range s.List(ctx, segmentsPrefix, "") {
			if err != nil {
				return err
			}
			name := strings.TrimSuffix(object.Name, tree.Twin)
			held := holders[name]
			held[side] = true
			holders[name] = held
		}
	}
	maps.DeleteFunc(holders, func(_ string, held [2]bool) bool { return held[0] && held[1] && !readAll })
	for some := range slices.Chunk(slices.Sorted(maps.Keys(holders)), oldAtOnce) {
		if err := tree.Each(len(some), func(i int) error { return m.update(ctx, some[i]) }); err != nil {
			failed = err
		}
	}
	return failed
}

func (m Mirror) update(ctx context.Context, segment string) error {
	_, ours, err := tree.Nodes{Store: m.Store, Cache: m.Cache.nodes}.Stored(ctx, segment)
	rows, theirs, unread := tree.Nodes{Store: m.Replica, Cache: m.Cache.nodes}.Stored(ctx, segment)
	if err = errors.Join(err, unread); err != nil || (ours == nil) == (theirs == nil) {
		return err
	} else if ours != nil {
		return store.Write(ctx, m.Replica, segment, ours)
	} else if err := m.Ledger.Sync(ctx); err != nil {
		return err
	}
	needed := false
	err = m.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		entries, err := x.entries(ctx, keysOf(rows)...)
		needed = slices.ContainsFunc(rows, func(row *tree.Row) bool { return entries[row.Key].GetSegment() == segment })
		return err
	})
	if err == nil && needed {
		if err = errors.Join(store.Write(ctx, m.Store, segment, theirs), store.Write(ctx, m.Store, segment+tree.Twin, theirs)); err == nil {
			err = m.Restored(ctx, segment)
		}
	} else if err == nil {
		if err = m.AwaitWitness(ctx); err == nil {
			err = m.Replica.Delete(ctx, segment)
		}
	}
	return err
}
