package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// A change is the next version of the catalog in the making. It is made of entries, from which it finds the rows and segments to replace.
type change struct {
	Catalog
	next   *wire.Catalog
	writer *tree.Writer

	before, after map[string]*wire.CatalogEntry // nil for a crawl that has none
	records       map[string][]byte             // that go into new segments
	amendments    map[string][]byte
	mended        []*tree.Row // of entries that stay as they are
	mending       bool        // the index may have the new rows already
	garbage       []string    // objects apart from nodes

	applied rules.Applied
}

func (c Catalog) newChange(root *wire.Catalog, shape tree.Shape) *change {
	next := &wire.Catalog{Version: root.GetVersion() + 1, Garbage: slices.Clone(root.GetGarbage()), Old: root.GetOld(), Relabelled: root.GetRelabelled()}
	return &change{
		Catalog: c, next: next, writer: tree.NewWriter(c.indexOf(root).Forest, shape, indexPrefix, next.Version),
		before: map[string]*wire.CatalogEntry{}, after: map[string]*wire.CatalogEntry{}, records: map[string][]byte{},
		amendments: map[string][]byte{}, applied: rules.Applied{Filed: map[string]bool{}},
	}
}

// index is the version before the change.
func (c *change) index() index { return index{c.writer.Forest} }

// load must come before a crawl's entry is used.
func (c *change) load(ctx context.Context, ids ...string) error {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		_, loaded := c.before[id]
		return loaded
	})
	entries, err := c.index().entries(ctx, ids...)
	for _, id := range ids {
		if c.before[id] = entries[id]; entries[id] != nil {
			c.after[id] = proto.CloneOf(entries[id])
		}
	}
	return err
}

// put adds crawls, or replaces what the catalog has of them.
func (c *change) put(ctx context.Context, crawls []ledger.Crawl) error {
	ids, entries := make([]string, len(crawls)), make([]*wire.CatalogEntry, len(crawls))
	err := tree.Each(len(crawls), func(i int) error {
		found := crawls[i]
		e := &wire.CatalogEntry{
			Tenant: found.Record.Tenant, Charged: rules.ChargedBytes(found.Head), Parent: found.Spec.Base(),
			Tags: tagsOf(found), Schedule: found.Record.Schedule, Kept: found.Kept,
		}
		ids[i], entries[i], e.HasImported = found.ID, e, found.Spec.IsImport()
		return c.file(ctx, e, found)
	})
	if err == nil {
		err = c.load(ctx, ids...)
	}
	for i := 0; err == nil && i < len(ids); i++ {
		if old := c.after[ids[i]]; old != nil {
			entries[i].Parent = old.Parent
		}
		if c.after[ids[i]] = entries[i]; ledger.Ask(c.Ledger, (*rules.Catalog).IsKept, ids[i]) || entries[i].Kept != nil {
			c.hide(ids[i])
		}
		err = c.putRecord(crawls[i])
	}
	return err
}

// file gives an entry the files of its crawl.
func (c *change) file(ctx context.Context, e *wire.CatalogEntry, found ledger.Crawl) (err error) {
	e.StartedUnix = found.Record.Started / int64(time.Second)
	e.Files, err = c.filesOf(ctx, found, "")
	if e.Unlisted = pack.IsDamage(err); e.Unlisted {
		return nil
	}
	return err
}

// hide takes a crawl that has been deleted out of the lists of crawls. Its files stay in the operator's list, and those of a pruned run in its tenant's too.
func (c *change) hide(id string) {
	e := c.after[id]
	left := &wire.CatalogEntry{
		Tenant: e.Tenant, Segment: e.Segment, RecordBytes: e.RecordBytes, Charged: e.Charged, Parent: e.Parent, Needs: e.Needs, Collection: e.Collection, Hidden: true,
		StartedUnix: e.StartedUnix, Files: e.Files, Unlisted: e.Unlisted || e.Hidden && len(e.Files) == 0, // until its record has been read
	}
	if !ledger.Ask(c.Ledger, (*rules.Catalog).IsKept, id) {
		left.Kept = e.Kept
	}
	if left.Discarded = left.Kept == nil && !ledger.Ask(c.Ledger, (*rules.Catalog).IsPruned, id); !left.Discarded {
		left.Name = e.Name
	}
	c.after[id], c.applied.Filed[id] = left, !left.Discarded
}

// putRecord stores a crawl's record with its secrets under the present key. A hidden one loses those and its metadata, and its name unless it is a pruned run.
func (c *change) putRecord(found ledger.Crawl) error {
	e, spec := c.after[found.ID], c.Ledger.Cipher().EncryptSpec(found.Spec)
	if e.Hidden {
		if found.IsSignedIn() && !ledger.Ask(c.Ledger, (*rules.Catalog).WasSignedIn, found.ID) { // Its record could not be read when it was deleted.
			c.applied.SignedIn = append(c.applied.SignedIn, found.ID)
		}
		spec.Metadata, spec.Headers, spec.Session, spec.InClear, spec.Encrypted = nil, nil, nil, nil, ""
		if e.Discarded {
			spec.Name = ""
		}
	}
	record := found.Record
	e.Needs = found.Head.GetPosition().GetNeeds()
	e.Name, e.Collection = spec.Name, record.Collection
	if e.Hidden || spec.Encrypted != found.Spec.Encrypted {
		record = rules.WithSpec(record, spec)
	}
	data, err := proto.Marshal(&wire.RetiredCrawl{Record: record, Seeds: spec.Seeds, Head: found.Head, Files: found.Files, Kept: e.Kept})
	c.records[found.ID], e.RecordBytes, e.Secret = data, int64(len(data)), spec.Encrypted != ""
	if c.before[found.ID] != nil || c.mending {
		err = errors.Join(err, c.putAmendment(found.ID, spec, found.Files))
	}
	return err
}

// rewrite passes the records of some crawls through putRecord again, apart from those that are damaged.
func (c *change) rewrite(ctx context.Context, ids []string) error {
	entries := map[string]*wire.CatalogEntry{}
	for _, id := range ids {
		entries[id] = c.after[id]
	}
	records, err := c.index().records(ctx, entries)
	for id, data := range records {
		if found, damage := decode(id, data); err == nil && damage == nil {
			err = c.refile(ctx, found)
		}
	}
	return err
}

// refile is putRecord for a crawl whose entry may not have the files that its record has.
func (c *change) refile(ctx context.Context, found ledger.Crawl) (err error) {
	if c.after[found.ID].Hidden {
		err = c.file(ctx, c.after[found.ID], found)
	}
	return errors.Join(err, c.putRecord(found))
}

// remove takes a crawl out, and closes the gap in its chain.
func (c *change) remove(ctx context.Context, id string) error {
	e := c.after[id]
	if e == nil {
		return nil
	}
	children, err := c.index().idsUnder(ctx, childrenPrefix(id))
	if err == nil {
		err = c.load(ctx, children...)
	}
	delete(c.after, id)
	for _, other := range c.after {
		if other.Parent == id {
			other.Parent = e.Parent
		}
	}
	c.applied.Doubted = append(c.applied.Doubted, e.Parent)
	c.doubtNeeded(e)
	return err
}

func (c *change) doubtNeeded(by *wire.CatalogEntry) {
	for _, need := range by.GetNeeds() {
		c.applied.Doubted = append(c.applied.Doubted, need.Crawl)
	}
}

// flush stores the change, and completes c.next.
func (c *change) flush(ctx context.Context) error {
	if err := c.packSegments(ctx); err != nil {
		return err
	}
	remove, add, err := c.changedRows()
	if add = append(add, c.mended...); c.mending {
		remove = append(remove, keysOf(add)...)
	}
	if err == nil {
		err = c.writer.Change(ctx, remove, add)
	}
	if err == nil {
		err = c.writer.Spill(ctx)
	}
	if err != nil {
		return err
	}
	for _, name := range c.writer.Replaced() {
		c.garbage = append(c.garbage, name, name+tree.Twin)
	}
	var rows []*tree.Row
	for _, name := range slices.Sorted(slices.Values(c.garbage)) {
		rows = append(rows, &tree.Row{Key: name})
	}
	lists, err := c.writer.Pack(indexPrefix, rows)
	if err != nil {
		return err
	} else if len(lists) > 0 {
		replaced := &wire.Replaced{At: time.Now().UnixNano()}
		for _, list := range lists {
			replaced.Lists = append(replaced.Lists, list.Child)
		}
		c.next.Garbage = append(c.next.Garbage, replaced)
	}
	c.next.Index = c.writer.Trees
	return c.writer.Flush(ctx)
}

// packSegments puts the new records into segments, together with the neighbours of those that they replace or that are removed.
func (c *change) packSegments(ctx context.Context) error {
	stale := map[string]bool{}
	for id, e := range c.before {
		if e != nil && (c.after[id] == nil || c.records[id] != nil || c.after[id].Parent != e.Parent) {
			stale[e.Segment] = true
		}
	}
	segments := slices.Collect(maps.Keys(stale))
	contents := make([][]*tree.Row, len(segments))
	err := tree.Each(len(segments), func(i int) (err error) {
		if contents[i], err = c.writer.Read(ctx, segments[i]); pack.IsDamage(err) { // It may yet be restored.
			return nil
		}
		c.writer.Drop(segments[i])
		return err
	})
	if err == nil {
		err = c.load(ctx, keysOf(slices.Concat(contents...))...)
	}
	if err != nil {
		return err
	}
	for i, rows := range contents {
		for _, row := range rows {
			if c.after[row.Key].GetSegment() == segments[i] && c.records[row.Key] == nil {
				c.records[row.Key] = row.Value
			}
		}
	}
	var rows []*tree.Row
	for _, id := range slices.Sorted(maps.Keys(c.records)) {
		rows = append(rows, &tree.Row{Key: id, Value: c.records[id], Tags: []string{c.after[id].Parent}})
	}
	packed, err := c.writer.Pack(segmentsPrefix, rows)
	for _, segment := range packed {
		for _, row := range rows[:segment.Count] {
			c.after[row.Key].Segment = segment.Child
		}
		rows = rows[segment.Count:]
	}
	return err
}

func keysOf(rows []*tree.Row) (keys []string) {
	for _, row := range rows {
		keys = append(keys, row.Key)
	}
	return keys
}

func (c *change) changedRows() (remove []string, add []*tree.Row, _ error) {
	remove, add = c.changedAmendments()
	for id, before := range c.before {
		old, _ := rowsOf(id, before) // It has been encoded before.
		rows, err := rowsOf(id, c.after[id])
		if err != nil {
			return nil, nil, err
		}
		gone := make(map[string]*tree.Row, len(old))
		for _, row := range old {
			gone[row.Key] = row
		}
		for _, row := range rows {
			if same := gone[row.Key]; same != nil && proto.Equal(same, row) {
				delete(gone, row.Key)
			} else {
				add = append(add, row)
			}
		}
		remove = slices.AppendSeq(remove, maps.Keys(gone))
	}
	return remove, add, nil
}
