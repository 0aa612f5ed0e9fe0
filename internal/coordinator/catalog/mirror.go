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
	Replica     store.Store
	AwaitBackup func(context.Context) error
	Restored    func(ctx context.Context, segment string) error
}

// Update gives each side the segments that it lacks, and deletes from the replica those whose successors it has.
// It goes by their names alone, unless it is to read them all.
func (m Mirror) Update(ctx context.Context, readAll bool) error {
	segments, err := m.segments(ctx, func(ours, theirs bool) bool { return ours != theirs || readAll })
	if err != nil {
		return err
	}
	return m.updateAll(ctx, segments)
}

// CopyNew gives the replica the segments of the catalog's versions after one, and up to another. It lists only those, and only in the store.
func (m Mirror) CopyNew(ctx context.Context, after, upTo int64) error {
	segments := map[string]bool{}
	for object, err := range m.Store.List(ctx, segmentsPrefix, tree.Name(segmentsPrefix, after+1)) {
		if err != nil {
			return err
		} else if object.Name >= tree.Name(segmentsPrefix, upTo+1) {
			break
		}
		segments[strings.TrimSuffix(object.Name, tree.Twin)] = true
	}
	return m.updateAll(ctx, slices.Sorted(maps.Keys(segments)))
}

// CopyRecord gives the replica the segment of one crawl, if that has left the ledger.
func (m Mirror) CopyRecord(ctx context.Context, id string) error {
	var entries map[string]*wire.CatalogEntry
	err := m.withIndex(ctx, func(x index, _ *wire.Catalog) (err error) {
		entries, err = x.entries(ctx, id)
		return err
	})
	if err != nil || entries[id] == nil {
		return err
	}
	return m.update(ctx, entries[id].Segment)
}

func (m Mirror) updateAll(ctx context.Context, segments []string) (failed error) {
	for some := range slices.Chunk(segments, oldAtOnce) {
		if err := tree.Each(len(some), func(i int) error { return m.update(ctx, some[i]) }); err != nil {
			failed = err
		}
	}
	return failed
}

// segments chooses by the sides that list them, and returns the oldest first.
func (m Mirror) segments(ctx context.Context, chosen func(ours, theirs bool) bool) ([]string, error) {
	holders := map[string][2]bool{}
	for side, s := range []store.Store{m.Replica, m.Store} {
		for object, err := range s.List(ctx, segmentsPrefix, "") {
			if err != nil {
				return nil, err
			}
			name := strings.TrimSuffix(object.Name, tree.Twin)
			held := holders[name]
			held[side] = true
			holders[name] = held
		}
	}
	maps.DeleteFunc(holders, func(_ string, held [2]bool) bool { return !chosen(held[1], held[0]) })
	return slices.Sorted(maps.Keys(holders)), nil
}

// read returns a segment's bytes on each side that has them sound, and the replica's rows.
func (m Mirror) read(ctx context.Context, segment string) (rows []*tree.Row, ours, theirs []byte, _ error) {
	_, ours, err := tree.Nodes{Store: m.Store, Cache: m.Cache.nodes}.Stored(ctx, segment)
	rows, theirs, unread := tree.Nodes{Store: m.Replica, Cache: m.Cache.nodes}.Stored(ctx, segment)
	return rows, ours, theirs, errors.Join(err, unread)
}

func (m Mirror) update(ctx context.Context, segment string) error {
	rows, ours, theirs, err := m.read(ctx, segment)
	if err != nil || (ours == nil) == (theirs == nil) {
		return err
	} else if ours != nil {
		return store.Write(ctx, m.Replica, segment, ours)
	} else if err := m.Ledger.Sync(ctx, m.consistency); err != nil {
		return err
	}
	var entries map[string]*wire.CatalogEntry
	err = m.withIndex(ctx, func(x index, _ *wire.Catalog) (err error) {
		entries, err = x.entries(ctx, keysOf(rows)...)
		return err
	})
	if err != nil {
		return err
	}
	bySegment := map[string]map[string]*wire.CatalogEntry{}
	for id, e := range entries {
		if bySegment[e.Segment] == nil {
			bySegment[e.Segment] = map[string]*wire.CatalogEntry{}
		}
		bySegment[e.Segment][id] = e
	}
	if bySegment[segment] == nil && bySegment[unknownSegment] == nil {
		return m.dropReplaced(ctx, segment, bySegment)
	} else if err := errors.Join(store.Write(ctx, m.Store, segment, theirs), store.Write(ctx, m.Store, segment+tree.Twin, theirs)); err != nil {
		return err
	}
	return m.Restored(ctx, segment)
}

// dropReplaced waits until the replica has a sound copy of each successor. One that is lost is noted as damage.
func (m Mirror) dropReplaced(ctx context.Context, segment string, successors map[string]map[string]*wire.CatalogEntry) error {
	arrived := true
	for successor, entries := range successors {
		_, ours, theirs, err := m.read(ctx, successor)
		if arrived = arrived && theirs != nil; err == nil && theirs == nil && ours == nil {
			_, _, err = Catalog{Ledger: m.Ledger, Cache: Unheard(), Store: m.Store}.stored(ctx, slices.Collect(maps.Keys(entries)), nil)
		}
		if err != nil {
			return err
		}
	}
	if !arrived {
		return nil
	} else if err := m.AwaitBackup(ctx); err != nil {
		return err
	}
	return m.Replica.Delete(ctx, segment)
}
