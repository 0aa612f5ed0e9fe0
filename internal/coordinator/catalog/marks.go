package catalog

// This file moves the marks of pruned runs from the ledger to the catalog, and back. See rules/marks.go.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

const marksPrefix = "k/"

// RetireMarks writes some of the marks that are due into their runs' entries and records, and reports whether there may be more.
// A mark stays in the ledger while its run's record is damaged.
func (e *Editor) RetireMarks(ctx context.Context, r rules.Retention) (more bool, _ error) {
	due := ledger.View(e.Ledger, func(s *rules.State) map[string]*wire.KeptCrawl {
		return s.Catalog.RetirableMarks(time.Now(), r, deletedAtOnce)
	})
	if len(due) == 0 {
		return false, nil
	}
	_, readable, err := e.stored(ctx, slices.Collect(maps.Keys(due)), nil)
	if err != nil || len(readable) == 0 {
		return false, err
	}
	err = e.edit(ctx, func(c *change) error {
		// Whoever has read one of these runs without its mark must read it again before deciding anything.
		c.next.Relabelled, c.applied.Marks = c.next.Version, map[string]*wire.KeptCrawl{}
		if err := c.load(ctx, slices.Collect(maps.Keys(readable))...); err != nil {
			return err
		}
		records, err := c.index().records(ctx, c.after)
		for id, data := range records {
			if found, damage := decode(id, data); err == nil && damage == nil {
				c.after[id].Kept, c.applied.Marks[id] = due[id], due[id]
				err = c.putRecord(found)
			}
		}
		return err
	})
	return err == nil && len(due) == deletedAtOnce, err
}

// DeleteCollection refuses a collection that has pruned runs, unless it is to erase them.
// It then returns their marks to the ledger, as many as it can in a moment. The leader sees to the rest.
func (c Catalog) DeleteCollection(ctx context.Context, call *ledger.Call, record *wire.CollectionRecord, erasePruned bool) error {
	c.call = call
	err := ledger.ErrStale
	for errors.Is(err, ledger.ErrStale) {
		err = c.tryToDeleteCollection(ctx, record, erasePruned)
	}
	if err != nil {
		return err
	}
	patience, cancel := context.WithTimeout(context.Background(), settlePatience) // It is no part of the caller's change.
	defer cancel()
	for range rules.MaxReturnedMarks / deletedAtOnce {
		if found, err := c.apart().returnMarksOf(patience, record.Id); !found || err != nil {
			break
		}
	}
	return nil
}

func (c Catalog) tryToDeleteCollection(ctx context.Context, record *wire.CollectionRecord, erasePruned bool) (err error) {
	var retired rules.RetiredMarks
	if !erasePruned {
		if retired, err = c.countMarks(ctx, record.Id); err != nil {
			return err
		}
	}
	return c.Ledger.Update(ctx, c.call, func(s *rules.State, t *rules.Tx) error {
		if !erasePruned {
			if err := s.Catalog.CheckNonePruned(t, record, retired); err != nil {
				return err
			}
		}
		return s.Collections.Delete(t, record)
	})
}

// countMarks counts the retired marks of a collection, apart from those that the ledger overrides.
func (c Catalog) countMarks(ctx context.Context, collection string) (marks rules.RetiredMarks, _ error) {
	err := c.withIndex(ctx, func(x index, root *wire.Catalog) error {
		marks = rules.RetiredMarks{Relabelled: root.GetRelabelled()}
		for row, err := range x.Scan(ctx, tree.Prefixed(marksPrefix+collection+"/"), nil) {
			if err != nil {
				return err
			} else if !c.Ledger.IsGone(lastPart(row.Key)) {
				marks.Count++
			}
		}
		return nil
	})
	return marks, err
}

// ReturnMarks gives the ledger some retired marks of each collection that has been deleted. It reports whether it has found any that the ledger lacked.
func (c Catalog) ReturnMarks(ctx context.Context) (found bool, _ error) {
	collections, err := c.markedCollections(ctx)
	for _, id := range collections {
		if _, missing := ledger.Ask2(c.Ledger, (*rules.Collections).Index, id); missing != nil {
			some, failure := c.returnMarksOf(ctx, id)
			found, err = found || some, errors.Join(err, failure)
		}
	}
	return found, err
}

// maxOrphans bounds the memory of one page of a list of files.
const maxOrphans = 4 * rules.MaxReturnedMarks

// ErrOrphans is the answer to a list of files that would have to leave out more runs than that.
var ErrOrphans = errors.New("the runs of a large collection are still being deleted; ask again later")

// orphansOf returns a tenant's orphans: the runs that still have retired marks, although their collection has been deleted.
// The operator's list leaves none out. A coordinator searches only from a deletion until no tenant has an orphan.
func (c Catalog) orphansOf(ctx context.Context, tenant string) (orphans []string, _ error) {
	deletion := ledger.View(c.Ledger, (*rules.Collections).LastDeletion)
	if tenant == "" || c.Cache.noOrphansAfter.Load() == deletion+1 {
		return nil, nil
	}
	collections, err := c.markedCollections(ctx)
	if err != nil {
		return nil, err
	}
	deleted := slices.DeleteFunc(collections, func(id string) bool {
		_, missing := ledger.Ask2(c.Ledger, (*rules.Collections).Index, id)
		return missing == nil
	})
	if len(deleted) == 0 {
		c.Cache.noOrphansAfter.Store(deletion + 1)
		return nil, nil
	}
	err = c.withIndex(ctx, func(x index, _ *wire.Catalog) (err error) {
		orphans = nil
		for i := 0; err == nil && i < len(deleted); i++ {
			orphans, err = x.appendMarked(ctx, orphans, tenant, deleted[i])
		}
		return err
	})
	hasMoved := func(id string) bool { return ledger.Ask(c.Ledger, (*rules.Catalog).IsPruned, id) }
	return slices.DeleteFunc(orphans, hasMoved), err
}

// appendMarked adds the runs of a collection that have retired marks, if the collection was the tenant's.
func (x index) appendMarked(ctx context.Context, ids []string, tenant, collection string) ([]string, error) {
	before := len(ids)
	for row, err := range x.Scan(ctx, tree.Prefixed(marksPrefix+collection+"/"), nil) {
		if err != nil {
			return nil, err
		}
		id := lastPart(row.Key)
		if len(ids) == before {
			if entries, err := x.entries(ctx, id); err != nil || entries[id].GetTenant() != tenant {
				return ids, err
			}
		}
		if ids = append(ids, id); len(ids) > maxOrphans {
			return nil, ErrOrphans
		}
	}
	return ids, nil
}

// markedCollections returns the ids of those that have retired marks. It reads one row of each.
func (c Catalog) markedCollections(ctx context.Context) (ids []string, _ error) {
	err := c.withIndex(ctx, func(x index, _ *wire.Catalog) error {
		ids = nil
		for rest, more := tree.Prefixed(marksPrefix), true; more; {
			more = false
			for row, err := range x.Scan(ctx, rest, nil) {
				if err != nil {
					return err
				}
				id, _, _ := strings.Cut(row.Key[len(marksPrefix):], "/")
				ids, rest.From, more = append(ids, id), tree.Prefixed(marksPrefix+id+"/").Before, true
				break
			}
		}
		return nil
	})
	return ids, err
}

// returnMarksOf passes over the marks that the ledger has again, since a full store cannot take them out of the catalog.
func (c Catalog) returnMarksOf(ctx context.Context, collection string) (found bool, _ error) {
	var marks map[string]*wire.KeptCrawl
	var relabelled int64
	err := c.withIndex(ctx, func(x index, root *wire.Catalog) error {
		var ids []string
		marks, relabelled = map[string]*wire.KeptCrawl{}, root.GetRelabelled()
		for row, err := range x.Scan(ctx, tree.Prefixed(marksPrefix+collection+"/"), nil) {
			if err != nil {
				return err
			} else if len(ids) == deletedAtOnce {
				break
			} else if id := lastPart(row.Key); !c.Ledger.IsGone(id) {
				ids = append(ids, id)
			}
		}
		entries, err := x.entries(ctx, ids...)
		for id, e := range entries {
			marks[id] = e.Kept
		}
		return err
	})
	if err != nil || len(marks) == 0 {
		return false, err
	}
	return true, c.Ledger.ReturnMarks(ctx, c.call, marks, relabelled)
}
