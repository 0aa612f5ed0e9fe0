package catalog

// The index says nothing that the segments and the ledger do not. So if both copies of one of its nodes are lost,
// the leader makes its rows again. Until then only the calls that need those rows fail.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// So many rows are read after each pause, in search of lost nodes. That takes half a day for ten million crawls.
	patrolRows, patrolPause = 1_000_000, 10 * time.Minute
	// lossPatience is how long a node must have been missing, since mending reads all entries.
	lossPatience = 30 * time.Second
	// maxMended bounds the memory for mending. It is more than any node but a large tree's root has beneath it.
	maxMended = 5_000_000
)

type mending struct {
	lost       *tree.Row
	noticed    time.Time
	patrolled  time.Time
	readoptAt  time.Time
	fallBackAt time.Time
	from       string // the key at which the patrol goes on
}

// Mend takes the errors of the editor's other work, which may tell of a lost node. It reports whether it has replaced one.
func (e *Editor) Mend(ctx context.Context, met error) (mended bool, _ error) {
	m := &e.mending
	x := e.indexOf(ledger.View(e.Ledger, (*rules.Catalog).Root))
	if m.patrolled.IsZero() {
		m.patrolled = time.Now().Add(time.Minute - patrolPause)
	}
	var unadopted error
	if m.lost == nil {
		unadopted = e.readopt(ctx)
	}
	if m.lost == nil && time.Since(m.patrolled) > patrolPause {
		x.Cache, m.patrolled = tree.NewCache(0), time.Now()
		met = errors.Join(met, m.patrol(ctx, x))
	}
	if lost, ok := errors.AsType[*tree.Lost](met); ok && m.lost == nil {
		m.lost, m.noticed = lost.Row, time.Now()
	}
	if m.lost == nil || time.Since(m.noticed) < lossPatience {
		return false, unadopted
	}
	x.Cache = tree.NewCache(0)
	lost := []*tree.Row{m.lost}
	m.lost = nil
	if _, err := x.Read(ctx, lost[0].Child); !pack.IsDamage(err) {
		return false, err
	}
	stores := []store.Store{e.Store}
	if e.Replica != nil { // A segment may have been lost with the node. What the new index lacks, the replica would delete.
		if replica, err := e.Replica(ctx); err != nil {
			m.lost = lost[0]
			return false, fmt.Errorf("the catalog's index is made again only once the replica answers: %w", err)
		} else if replica != nil {
			stores = append(stores, replica)
		}
	}
	e.Cache.nodes.SetLimit(0) // or it would hide what others cannot read
	e.Cache.nodes.SetLimit(nodeBytes)
	for {
		err := e.edit(ctx, func(c *change) error { return c.mend(ctx, lost, stores) })
		further, ok := errors.AsType[*tree.Lost](err)
		if !ok {
			m.patrolled = time.Now().Add(-patrolPause) // There may be more.
			return err == nil, err
		}
		lost = append(lost, further.Row)
	}
}

func (m *mending) patrol(ctx context.Context, x index) error {
	rows := 0
	for row, err := range x.Scan(ctx, tree.Range{From: m.from, Before: tree.Prefixed("").Before}, nil) {
		if rows++; err != nil || rows > patrolRows {
			return err
		}
		m.from = row.Key
	}
	m.from = ""
	return nil
}

// mend cuts the lost nodes out, and adds the rows that may have been in them.
func (c *change) mend(ctx context.Context, lost []*tree.Row, stores []store.Store) error {
	isLost := func(r tree.Range) bool {
		return slices.ContainsFunc(lost, func(node *tree.Row) bool { return node.Key < r.Before && r.From <= node.Last })
	}
	if slices.ContainsFunc(lost, func(node *tree.Row) bool { return node.Count > maxMended }) {
		return fmt.Errorf("the store's object %s must be restored: %w", lost[len(lost)-1].Child, pack.ErrDamaged)
	}
	c.mending = true
	if err := c.writer.Cut(ctx, lost); err != nil {
		return err
	}
	for row, err := range c.index().Scan(ctx, tree.Prefixed(entriesPrefix), nil) {
		var e wire.CatalogEntry
		if err = errors.Join(err, proto.Unmarshal(row.GetValue(), &e)); err != nil {
			return err
		}
		rows, _ := rowsOf(lastPart(row.Key), &e) // It has been encoded before.
		c.mended = append(c.mended, slices.DeleteFunc(rows[1:], func(row *tree.Row) bool { return !isLost(tree.At(row.Key)) })...)
	}
	if !isLost(tree.Prefixed(entriesPrefix)) {
		return nil
	}
	mayBeLost := func(id string) bool { return isLost(tree.At(entriesPrefix + id)) }
	rows, err := c.unindexed(ctx, stores, mayBeLost)
	if err == nil {
		err = c.enter(ctx, rows)
	}
	if err != nil {
		return err
	}
	return c.enterVanished(ctx, mayBeLost)
}

// enter adds the crawls in some rows of segments.
func (c *change) enter(ctx context.Context, rows map[string]*tree.Row) error {
	var crawls []ledger.Crawl
	for id, row := range rows {
		if found, damage := decode(id, row.Value); damage == nil {
			crawls = append(crawls, found)
		}
	}
	err := c.put(ctx, crawls)
	for i := 0; err == nil && i < len(crawls); i++ {
		c.after[crawls[i].ID].Parent = strings.Join(rows[crawls[i].ID].Tags, "")
	}
	return err
}

// unindexed returns the latest row that any segment, in any of some stores, has for each crawl whose entry may be lost, and is not there. The
// segments of changes that never counted are among them, so it leaves out the crawls that have been deleted or have not retired.
func (c *change) unindexed(ctx context.Context, stores []store.Store, mayBeLost func(id string) bool) (map[string]*tree.Row, error) {
	var segments []string
	for _, s := range stores {
		for object, err := range s.List(ctx, segmentsPrefix, "") {
			if err != nil {
				return nil, err
			} else if tree.Version(segmentsPrefix, object.Name) < c.next.Version {
				segments = append(segments, strings.TrimSuffix(object.Name, tree.Twin))
			}
		}
	}
	slices.Sort(segments)
	latest := map[string]*tree.Row{}
	for some := range slices.Chunk(slices.Compact(segments), oldAtOnce) {
		contents := make([][]*tree.Row, len(some))
		err := tree.Each(len(some), func(i int) (err error) {
			for _, s := range stores {
				if contents[i], _, err = (tree.Nodes{Store: s, Cache: c.Cache.nodes}).Stored(ctx, some[i]); err != nil || contents[i] != nil {
					break
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		for _, row := range slices.Concat(contents...) {
			if mayBeLost(row.Key) && !ledger.Ask(c.Ledger, (*rules.Crawls).Has, row.Key) {
				latest[row.Key] = row
			}
		}
	}
	for id, deletion := range ledger.View(c.Ledger, (*rules.Catalog).Deletions) { // before the tombstones, which take their place
		if deletion.Removed {
			delete(latest, id)
		}
	}
	tombstones, err := Tombstones(ctx, c.Store, "", "")
	for _, t := range tombstones {
		delete(latest, t.ID)
	}
	entries, unread := c.index().entries(ctx, slices.Collect(maps.Keys(latest))...)
	maps.DeleteFunc(latest, func(id string, _ *tree.Row) bool { return entries[id] != nil && entries[id].Segment != unknownSegment })
	return latest, errors.Join(err, unread)
}
