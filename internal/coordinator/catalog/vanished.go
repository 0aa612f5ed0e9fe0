package catalog

// A crawl whose entry is lost together with its segment is known only by its folder. It gets an entry that names no
// real segment, so it counts as one whose record is damaged, until that is put back or the crawl is deleted.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	unknownSegment, vanishedPrefix = segmentsPrefix + "unknown", "v/"
	// searchPatience leaves the rest of a change its time in a store of many millions of objects. The latest folders come first.
	searchPatience, latestFolders = 3 * time.Minute, 7 * 24 * time.Hour
	readoptPause                  = 10 * time.Second
)

// folders returns the wanted crawls that have one, each with an object that begins with a warcinfo record, if it has any.
func (c Catalog) folders(ctx context.Context, wanted func(id string) bool) (map[string]store.Object, error) {
	found, began := map[string]store.Object{}, time.Now()
	latest := archive.Folder(rules.CrawlIDPrefix(began.Add(-latestFolders)))
	for _, r := range [][2]string{{latest, archive.Prefix + "~"}, {"", latest}} {
		for object, err := range c.Store.List(ctx, archive.Prefix, r[0]) {
			if err != nil {
				return nil, err
			} else if object.Name > r[1] || time.Since(began) > searchPatience {
				break
			}
			if id, _, _ := strings.Cut(object.Name[len(archive.Prefix):], "/"); IsID(id) && wanted(id) {
				if !beginsWithInfo(id, object.Name) {
					object = found[id]
				}
				found[id] = object
			}
		}
	}
	return found, nil
}

var operatorField = regexp.MustCompile("\r\noperator: ([^\r]+)\r\n")

// beginsWithInfo reports whether an object in a crawl's folder begins with a warcinfo record of ours.
func beginsWithInfo(id, name string) bool {
	return strings.HasPrefix(name, archive.Folder(id)+id) && strings.HasSuffix(name, ".warc.gz")
}

// tenantIn returns the one that a file's warcinfo record names, or "" if that cannot be read. The record is not compressed.
func tenantIn(ctx context.Context, s store.Store, warc store.Object) (string, error) {
	if warc.Size == 0 {
		return "", nil
	}
	body, err := s.Get(ctx, warc.Name, 0, min(warc.Size, 2<<10))
	if err != nil {
		return "", err
	}
	defer body.Close()
	start, err := io.ReadAll(body)
	if match := operatorField.FindSubmatch(start); match != nil { // A part may do.
		return string(match[1]), nil
	}
	return "", err
}

// TenantOfFolder returns the one that the files of a crawl name, or "" if none of them tells.
func TenantOfFolder(ctx context.Context, s store.Store, id string) (string, error) {
	for object, err := range s.List(ctx, archive.Folder(id), "") {
		var tenant string
		if err == nil && beginsWithInfo(id, object.Name) {
			tenant, err = tenantIn(ctx, s, object)
		}
		if tenant != "" || unlessDamage(err) != nil && !store.IsWithheld(err) {
			return tenant, err
		}
	}
	return "", nil
}

// enterVanished follows the mending of all entries that segments tell of.
func (c *change) enterVanished(ctx context.Context, mayBeLost func(id string) bool) error {
	folders, err := c.folders(ctx, func(id string) bool { return mayBeLost(id) && c.after[id] == nil })
	if err == nil {
		err = c.Ledger.Sync(ctx, c.consistency)
	}
	if err != nil {
		return err
	}
	maps.DeleteFunc(folders, func(id string, _ store.Object) bool {
		return ledger.Ask(c.Ledger, (*rules.Crawls).Has, id) || ledger.Ask(c.Ledger, (*rules.Catalog).IsDeleted, id)
	})
	tombstones, err := Tombstones(ctx, c.Store, "", "")
	for _, t := range tombstones {
		delete(folders, t.ID)
	}
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(folders)), Batch) {
		var entries map[string]*wire.CatalogEntry
		if err == nil {
			entries, err = c.index().entries(ctx, ids...)
		}
		for _, id := range ids {
			if err == nil && entries[id] == nil {
				err = c.enterFolder(ctx, id, folders[id])
			}
		}
	}
	return err
}

func (c *change) enterFolder(ctx context.Context, id string, warc store.Object) error {
	if _, err := readOld(ctx, c.Store, id); !errors.Is(err, ledger.ErrNoCrawl) { // Its record has yet to be moved.
		return unlessDamage(err)
	}
	charged, err := c.sealedBytes(ctx, id)
	tenant, _ := tenantIn(ctx, c.Store, warc) // Without one, it may be any tenant's.
	c.before[id] = nil
	c.after[id] = &wire.CatalogEntry{Tenant: tenant, Segment: unknownSegment, Charged: charged, Unlisted: true, Tags: []string{string(crawl.Finished)}}
	if ledger.Ask(c.Ledger, (*rules.Catalog).IsKept, id) {
		c.hide(id)
	}
	return err
}

func unlessDamage(err error) error {
	if pack.IsDamage(err) {
		return nil
	}
	return err
}

// vanished returns the entries of all such crawls, and so has their damage noted.
func (c Catalog) vanished(ctx context.Context) (map[string]*wire.CatalogEntry, error) {
	var ids []string
	err := c.withIndex(ctx, func(x index, _ *wire.Catalog) (err error) {
		ids, err = x.idsUnder(ctx, vanishedPrefix)
		return err
	})
	if len(ids) == 0 {
		return nil, err
	}
	entries, _, err := c.stored(ctx, ids, nil)
	return entries, err
}

// checkNoneVanished fails if one of them may need a tenant's deleted crawls.
func (c Catalog) checkNoneVanished(ctx context.Context, tenant string) error {
	entries, err := c.vanished(ctx)
	for id, e := range entries {
		if (e.Tenant == "" || e.Tenant == tenant) && !ledger.Ask(c.Ledger, (*rules.Catalog).IsDiscarded, id) {
			return fmt.Errorf("the record of crawl %s is lost", id)
		}
	}
	return err
}

// readopt looks now and then whether their segments have been put back.
func (e *Editor) readopt(ctx context.Context) error {
	began := time.Now()
	if began.Before(e.mending.readoptAt) {
		return nil
	}
	defer func() { e.mending.readoptAt = time.Now().Add(max(readoptPause, 10*time.Since(began))) }()
	entries, err := e.vanished(ctx)
	if len(entries) == 0 || err != nil {
		return err
	}
	rows, err := e.newChange(ledger.View(e.Ledger, (*rules.Catalog).Root), e.Shape).unindexed(ctx, []store.Store{e.Store}, func(id string) bool { return entries[id] != nil })
	if len(rows) == 0 || err != nil {
		return err
	}
	return e.edit(ctx, func(c *change) error { return c.enter(ctx, rows) })
}
