// Package catalog keeps the ledger from growing with the cluster's age. The leader retires ended
// crawls to the store, and every coordinator finds a crawl in whichever of the two places it is.
//
// The records of crawls that retire together share a segment, an object under ended/segments/. An index
// under catalog/ (rows.go, and package tree) has each crawl's entry, and its places in the lists of crawls
// (search.go), of files (files.go) and of chains (chains.go). The ledger names the index's roots, so
// a change counts only once the leader's fenced transaction has landed (editor.go), and a reader sees one version.
// Each coordinator also keeps the latest records in memory (cache.go). Formats before 8 had objects for each crawl (old.go).
//
// Its tests are in package upkeep, since a crawl retires only once upkeep has sealed it.
package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Catalog finds crawls wherever their records are. It asks the store only about ids so old that its Cache may lack them.
type Catalog struct {
	Ledger *ledger.Ledger
	Cache  *Cache // which must listen to that Ledger
	Store  store.Store

	consistency ledger.Consistency // of its reads: see At
	call        *ledger.Call       // for which it makes changes; each method that users' changes enter by sets it
}

// apart returns a Catalog for work that is no part of any request.
func (c Catalog) apart() Catalog { return Catalog{Ledger: c.Ledger, Cache: c.Cache, Store: c.Store} }

// At returns a Catalog that reads the ledger with a request's consistency. Without At, that is ledger.Latest.
func (c Catalog) At(consistency ledger.Consistency) Catalog {
	c.consistency = consistency
	return c
}

const (
	idAlphabet = "0123456789abcdefghijklmnopqrstuvwxyz"
	idLength   = 21

	indexPrefix, segmentsPrefix = "catalog/", "ended/segments/"
)

// IsID reports whether a text has the form of a crawl's id.
func IsID(id string) bool { return len(id) == idLength && strings.Trim(id, idAlphabet) == "" }

// errRecordDamaged tells the damage of one crawl's record from that of the index, which the leader mends.
var errRecordDamaged = fmt.Errorf("%w", pack.ErrDamaged)

// FirstID returns the lowest id that a crawl can have which is made at a time.
func FirstID(at time.Time) string {
	return (rules.CrawlIDPrefix(time.UnixMilli(max(0, at.UnixMilli()))) + strings.Repeat("0", idLength))[:idLength]
}

func errDamaged(id string) error {
	return fmt.Errorf("the record of crawl %s: %w", id, errRecordDamaged)
}

func decode(id string, data []byte) (ledger.Crawl, error) {
	var retired wire.RetiredCrawl
	if proto.Unmarshal(data, &retired) != nil {
		return ledger.Crawl{}, errDamaged(id)
	}
	return crawlOf(id, &retired)
}

func crawlOf(id string, retired *wire.RetiredCrawl) (ledger.Crawl, error) {
	var spec crawl.Spec
	if json.Unmarshal(retired.Record.GetSpec(), &spec) != nil || retired.Head.PartitionID().Crawl() != id { // or a sound record under another's name
		return ledger.Crawl{}, errDamaged(id)
	}
	spec.Seeds = retired.Seeds
	return ledger.Crawl{ID: id, Record: retired.Record, Spec: spec, Head: retired.Head, Files: retired.Files, Token: retired.Head.Token, Kept: retired.Kept}, nil
}

// An index is one version of what the store has.
type index struct{ tree.Forest }

func (c Catalog) indexOf(root *wire.Catalog) index {
	return index{tree.Forest{Nodes: tree.Nodes{Store: c.Store, Cache: c.Cache.nodes}, Trees: root.GetIndex()}}
}

// withIndex calls read with the latest index. It does so again if a node was missing because it has been replaced meanwhile.
func (c Catalog) withIndex(ctx context.Context, read func(index, *wire.Catalog) error) error {
	for {
		root := ledger.View(c.Ledger, (*rules.Catalog).Root)
		err := read(c.indexOf(root), root)
		if !pack.IsDamage(err) {
			return err
		}
		if failure := c.Ledger.Sync(ctx, c.consistency); failure != nil {
			return failure
		} else if ledger.View(c.Ledger, (*rules.Catalog).Root).GetVersion() == root.GetVersion() {
			return err
		}
	}
}

// entries returns those that the index has of some crawls.
func (x index) entries(ctx context.Context, ids ...string) (map[string]*wire.CatalogEntry, error) {
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	keys := make([]string, len(ids))
	for i, id := range ids {
		keys[i] = entriesPrefix + id
	}
	rows, err := x.Get(ctx, keys)
	entries := map[string]*wire.CatalogEntry{}
	for i := 0; err == nil && i < len(rows); i++ {
		if rows[i] != nil {
			entries[ids[i]] = new(wire.CatalogEntry)
			err = proto.Unmarshal(rows[i].Value, entries[ids[i]])
		}
	}
	return entries, err
}

// records returns the encoded records of some crawls, and leaves out those whose segments are damaged.
func (x index) records(ctx context.Context, entries map[string]*wire.CatalogEntry) (map[string][]byte, error) {
	wanted := map[string][]string{}
	for id, e := range entries {
		wanted[e.Segment] = append(wanted[e.Segment], id)
	}
	segments := slices.Collect(maps.Keys(wanted))
	found := make([][]*tree.Row, len(segments))
	err := tree.Each(len(segments), func(i int) error {
		rows, err := x.Read(ctx, segments[i])
		if pack.IsDamage(err) {
			return nil
		}
		found[i] = slices.DeleteFunc(slices.Clone(rows), func(row *tree.Row) bool { return !slices.Contains(wanted[segments[i]], row.Key) })
		return err
	})
	records := map[string][]byte{}
	for _, row := range slices.Concat(found...) {
		records[row.Key] = row.Value
	}
	return records, err
}

// stored returns the entries and the records of those among some crawls that the index has. A record is missing only if it is damaged.
// The function choose may take out entries whose records are not needed.
func (c Catalog) stored(ctx context.Context, ids []string, choose func(map[string]*wire.CatalogEntry)) (entries map[string]*wire.CatalogEntry, records map[string][]byte, _ error) {
	someLost := fmt.Errorf("a segment: %w", pack.ErrDamaged)
	err := c.withIndex(ctx, func(x index, _ *wire.Catalog) (err error) {
		if entries, err = x.entries(ctx, ids...); err != nil {
			return err
		}
		if choose != nil {
			choose(entries)
		}
		if records, err = x.records(ctx, entries); err == nil && len(records) < len(entries) {
			return someLost
		}
		return err
	})
	if errors.Is(err, someLost) {
		c.noteLost(entries, records)
		err = nil
	}
	return entries, records, err
}

// Crawl returns a crawl of any tenant.
func (c Catalog) Crawl(ctx context.Context, id string) (ledger.Crawl, error) {
	return c.CrawlOf(ctx, "", id)
}

// CrawlOf is Crawl for one tenant, or for all if that is empty. Another tenant's crawl is not found, even if it is damaged.
func (c Catalog) CrawlOf(ctx context.Context, tenant, id string) (ledger.Crawl, error) {
	found, err := c.Needed(ctx, tenant, id)
	if c.Ledger.IsGone(id) || found.Kept != nil {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return found, err
}

// Remaining is CrawlOf, but also finds what is left of a pruned run.
func (c Catalog) Remaining(ctx context.Context, tenant, id string) (ledger.Crawl, error) {
	found, err := c.Needed(ctx, tenant, id)
	if ledger.Ask(c.Ledger, (*rules.Catalog).IsDiscarded, id) {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return found, err
}

// Filed is CrawlOf for a crawl whose files a list has. The operator's list has those of every crawl that is still kept.
func (c Catalog) Filed(ctx context.Context, tenant, id string) (ledger.Crawl, error) {
	found, err := c.Needed(ctx, tenant, id)
	if ledger.View(c.Ledger, func(s *rules.State) bool {
		return s.Catalog.HidesFiles(tenant, id) || s.Catalog.HidesFilesOf(tenant, found)
	}) {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return found, err
}

// Needed is CrawlOf for a crawl whose pages another needs. It is found although it has been deleted.
func (c Catalog) Needed(ctx context.Context, tenant, id string) (ledger.Crawl, error) {
	found, err := c.Ledger.Crawl(ctx, c.consistency, id)
	if errors.Is(err, ledger.ErrRetired) && IsID(id) {
		absent := found
		switch data, askStore := c.Cache.get(id); {
		case data != nil:
			found, err = decode(id, data)
		case askStore:
			found, err = c.readRetired(ctx, tenant, id)
		default:
			err = ledger.ErrNoCrawl
		}
		if found.Relabelled = absent.Relabelled; err == nil {
			found.Kept = cmp.Or(absent.Kept, found.Kept)
			found = ledger.View(c.Ledger, func(s *rules.State) ledger.Crawl { return s.Collections.Labelled(found, absent.Label) })
		}
	}
	if err == nil && tenant != "" && found.Record.Tenant != tenant {
		return ledger.Crawl{}, ledger.ErrNoCrawl
	}
	return found, err
}

// readRetired returns what the store has of a crawl. The tenant matters only if that is damaged.
func (c Catalog) readRetired(ctx context.Context, tenant, id string) (ledger.Crawl, error) {
	for {
		root := ledger.View(c.Ledger, (*rules.Catalog).Root)
		entries, records, err := c.stored(ctx, []string{id}, nil)
		switch e := entries[id]; {
		case err != nil:
			return ledger.Crawl{}, err
		case records[id] != nil:
			return decode(id, records[id])
		case e != nil && (tenant == "" || tenant == e.Tenant):
			return ledger.Crawl{}, errDamaged(id)
		case e != nil, root.GetOld() == wire.OldRecords_OLD_GONE:
			return ledger.Crawl{}, ledger.ErrNoCrawl
		}
		found, err := c.oldCrawl(ctx, tenant, id)
		if !errors.Is(err, ledger.ErrNoCrawl) && !errors.Is(err, pack.ErrDamaged) {
			return found, err
		}
		// It may have been moved or deleted meanwhile.
		if failure := c.Ledger.Sync(ctx, c.consistency); failure != nil {
			return ledger.Crawl{}, failure
		} else if ledger.Ask(c.Ledger, (*rules.Catalog).IsDeleted, id) {
			return ledger.Crawl{}, ledger.ErrNoCrawl
		} else if ledger.View(c.Ledger, (*rules.Catalog).Root).GetVersion() == root.GetVersion() {
			return ledger.Crawl{}, err
		}
	}
}

// StoredFiles returns the sealed files of those among some crawls whose records the index has, and can read.
func (c Catalog) StoredFiles(ctx context.Context, ids []string) (map[string][]*wire.SealedFile, error) {
	_, records, err := c.stored(ctx, ids, nil)
	files := map[string][]*wire.SealedFile{}
	for id, data := range records {
		if found, err := decode(id, data); err == nil {
			files[id] = found.Files
		}
	}
	return files, err
}

// HasRecord reports whether the ledger or the store has a crawl's record, even one that is damaged.
func (c Catalog) HasRecord(ctx context.Context, id string) (bool, error) {
	if _, err := c.Ledger.Crawl(ctx, c.consistency, id); !errors.Is(err, ledger.ErrRetired) {
		return true, err
	}
	if _, err := readOld(ctx, c.Store, id); !errors.Is(err, ledger.ErrNoCrawl) {
		return true, err
	}
	entries, _, err := c.stored(ctx, []string{id}, nil)
	return len(entries) > 0, err
}
