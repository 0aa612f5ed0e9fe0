package catalog

// A replica that is behind has the segments that others have replaced (mirror.go). If the store loses one
// of those others, the leader makes its records again from their earlier versions, and from what their entries and amendments say.

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// An EarlierRecord is the last that the replica has of a crawl whose segment is lost on both sides.
type EarlierRecord struct {
	data []byte
	lost string // that segment
}

// EarlierRecords looks now and then for some of those. Unlike the other methods it may run beside them.
func (e *Editor) EarlierRecords(ctx context.Context) (map[string]EarlierRecord, error) {
	began, due := time.Now(), e.mending.fallBackAt
	if len(e.notedLost()) == 0 { // No loss is noted for a deleted crawl on which none relies yet.
		due = due.Add(time.Minute)
	}
	if e.Replica == nil || began.Before(due) {
		return nil, nil
	}
	defer func() { e.mending.fallBackAt = time.Now().Add(min(max(readoptPause, 20*time.Since(began)), time.Hour)) }()
	replica, err := e.Replica(ctx)
	if replica == nil || err != nil {
		return nil, err
	}
	m, earlier := Mirror{Catalog: e.Catalog, Replica: replica}, map[string]EarlierRecord{}
	segments, err := m.segments(ctx, func(ours, _ bool) bool { return !ours })
	for i := len(segments) - 1; err == nil && i >= 0 && len(earlier) < Batch; i-- {
		err = m.addEarlier(ctx, segments[i], earlier)
	}
	return earlier, err
}

func (m Mirror) addEarlier(ctx context.Context, segment string, earlier map[string]EarlierRecord) error {
	rows, _, _, err := m.read(ctx, segment)
	if err != nil {
		return err
	}
	entries, cached, err := m.stored(ctx, keysOf(rows), func(entries map[string]*wire.CatalogEntry) {
		maps.DeleteFunc(entries, func(id string, e *wire.CatalogEntry) bool {
			return e.Segment == segment || e.Segment == unknownSegment || earlier[id].data != nil
		})
	})
	isLost := map[string]bool{}
	for i := 0; err == nil && i < len(rows); i++ {
		id, present := rows[i].Key, entries[rows[i].Key].GetSegment()
		if _, known := isLost[present]; !known && present != "" {
			_, ours, theirs, unread := m.read(ctx, present)
			isLost[present], err = ours == nil && theirs == nil, unread
		}
		if isLost[present] && cached[id] != nil {
			earlier[id] = EarlierRecord{cached[id], present}
		} else if isLost[present] {
			earlier[id] = EarlierRecord{rows[i].Value, present}
		}
	}
	return err
}

// FallBack returns the crawls that have their records again.
func (e *Editor) FallBack(ctx context.Context, earlier map[string]EarlierRecord) ([]string, error) {
	var ids []string
	none := errors.New("no record fits")
	err := e.edit(ctx, func(c *change) error {
		if err := c.load(ctx, slices.Collect(maps.Keys(earlier))...); err != nil {
			return err
		}
		crawls := map[string]ledger.Crawl{}
		for id, record := range earlier {
			if found, damage := decode(id, record.data); damage == nil && c.after[id].GetSegment() == record.lost {
				crawls[id] = found
			}
		}
		amended, err := c.index().amend(ctx, crawls)
		for id, found := range crawls {
			fits := err == nil
			if fits && c.after[id].Hidden && !amended[id] {
				fits, err = e.isAsThin(ctx, found, c.after[id])
			}
			if fits {
				ids, err = append(ids, id), c.putAgain(ctx, found)
			}
		}
		if err == nil && len(ids) == 0 {
			return none
		}
		return err
	})
	if errors.Is(err, none) {
		return nil, nil
	}
	return ids, err
}

// putAgain adds what a crawl's entry says to an amended version of it.
func (c *change) putAgain(ctx context.Context, found ledger.Crawl) error {
	entry := c.after[found.ID]
	home, _ := ledger.Ask2(c.Ledger, (*rules.Collections).Index, entry.Collection) // There may be none.
	found.Spec.Name, found.Spec.Collection = entry.Name, home.Collection.GetName()
	found.Record = rules.WithSpec(found.Record, found.Spec)
	found.Record.Collection = entry.Collection
	if position := found.Head.GetPosition(); position != nil {
		position.Needs = entry.Needs
	}
	if entry.Hidden {
		c.hide(found.ID)
	}
	return c.refile(ctx, found)
}

// isAsThin is false if a format before 11, which left no amendments, may have thinned a deleted crawl since a record was made.
// Its present files would then pass for strays.
func (e *Editor) isAsThin(ctx context.Context, c ledger.Crawl, entry *wire.CatalogEntry) (bool, error) {
	mayHaveItsFiles := func(r *wire.Replaced) bool {
		return !e.cleaned[r.Lists[0]] && tree.Version(indexPrefix, r.Lists[0]) <= tree.Version(segmentsPrefix, entry.Segment)
	}
	if !sameNeeds(c.Head.GetPosition().GetNeeds(), entry.Needs) || slices.ContainsFunc(ledger.View(e.Ledger, (*rules.Catalog).Root).GetGarbage(), mayHaveItsFiles) {
		return false, nil
	}
	missing := map[string]bool{}
	files, err := archive.Files(ctx, e.Store, c.Files, func(*wire.SealedFile) bool { return true })
	if err != nil {
		return false, unlessDamage(err)
	}
	for _, file := range files {
		names, err := archive.Objects(ctx, e.Store, file)
		if err != nil {
			return false, unlessDamage(err)
		}
		for _, name := range names {
			missing[name] = true
		}
	}
	for object, err := range e.Store.List(ctx, archive.Folder(c.ID), "") {
		if err != nil || !missing[object.Name] && strings.HasPrefix(path.Base(object.Name), "listing-") {
			return false, err
		}
		delete(missing, object.Name)
	}
	return len(missing) == 0, nil
}
