package catalog

// Formats before 8 kept these objects for each retired crawl, most with a second copy under ended/spare/:
//
//	ended/all/STATE/KEY            wire.RetiredCrawl, and its CRC-32C
//	ended/tenant/DIGEST/STATE/KEY  empty, like the others
//	ended/everyone/STATE/KEY
//	ended/dependents/BASE/ID
//	ended/soon/..., ended/late/...
//
// The leader moves them into the index, and one change does both: it adds the crawl, and makes these garbage. Until then
// readers look here first. A crawl whose record cannot be read stays here until it is restored or deleted.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	oldRecords, oldTenants, oldEveryone, oldChildren = "ended/all/", "ended/tenant/", "ended/everyone/", "ended/dependents/"
	oldSoon, oldLate, oldCopies                      = "ended/soon/", "ended/late/", "ended/spare/"
	// oldRest is how long after a pass the damaged records are tried again.
	oldRest = time.Minute
)

func endedStates() []crawl.State { return []crawl.State{crawl.Finished, crawl.Cancelled} }

func oldDigest(tenant string) string {
	digest := sha256.Sum256([]byte(tenant))
	return fmt.Sprintf("%x", digest[:16])
}

func oldListOf(tenant string) string { return oldTenants + oldDigest(tenant) + "/" }

func oldName(list string, state crawl.State, id string) string {
	return fmt.Sprintf("%s%s/%s/%s", list, state, invert(id[:shardLength]), invert(id[shardLength:]))
}

// oldID is the inverse of oldName. It returns "" for any other name.
func oldID(name string) string {
	if key := strings.Replace(name[max(0, len(name)-idLength-1):], "/", "", 1); IsID(key) {
		return invert(key)
	}
	return ""
}

func copyOf(name string) string { return oldCopies + strings.TrimPrefix(name, "ended/") }

// oldObjects names all that a crawl may have. It needs only the ID, the tenant and the state of one whose record is lost.
func oldObjects(c ledger.Crawl) (names []string) {
	state := crawl.State(c.Record.State)
	var sealed int64
	for _, file := range c.Files {
		sealed = max(sealed, file.SealedUnix)
	}
	if at, prefix := time.Unix(sealed, 0).UTC(), oldSoon; sealed > 0 {
		if c.ID < rules.CrawlIDPrefix(at.Add(-time.Hour)) {
			prefix = oldLate
		}
		names = append(names, fmt.Sprintf("%s%s-%s-%s", prefix, at.Format("20060102/150405"), oldDigest(c.Record.Tenant), c.ID))
	}
	if base := c.Spec.DedupAgainst; base != "" {
		names = append(names, oldChildren+base+"/"+c.ID)
	}
	for _, name := range append(names, oldName(oldListOf(c.Record.Tenant), state, c.ID), oldName(oldRecords, state, c.ID)) {
		names = append(names, copyOf(name))
	}
	return append(names, oldName(oldListOf(c.Record.Tenant), state, c.ID), oldName(oldEveryone, state, c.ID), oldName(oldRecords, state, c.ID))
}

// listOld returns, in order, the first n names under a prefix of which either copy is there, or all if n is negative.
func listOld(ctx context.Context, s store.Store, prefix, after string, n int) (names []string, _ error) {
	for _, list := range []iter.Seq2[store.Object, error]{s.List(ctx, prefix, after), s.List(ctx, copyOf(prefix), copyOf(after))} {
		left := n
		for object, err := range list {
			if err != nil {
				return nil, err
			}
			if names, left = append(names, strings.Replace(object.Name, oldCopies, "ended/", 1)), left-1; left == 0 {
				break
			}
		}
	}
	slices.Sort(names)
	if names = slices.Compact(names); n >= 0 {
		names = names[:min(len(names), n)]
	}
	return names, nil
}

// readOld returns the first sound copy of a record.
func readOld(ctx context.Context, s store.Store, id string) (ledger.Crawl, error) {
	failure := ledger.ErrNoCrawl
	for _, list := range []string{oldRecords, copyOf(oldRecords)} {
		for _, state := range endedStates() {
			stored, err := store.Read(ctx, s, oldName(list, state, id))
			if errors.Is(err, store.ErrNotFound) {
				continue
			} else if err != nil {
				return ledger.Crawl{}, err
			}
			data, _ := pack.CutChecksum(stored)
			found, err := decode(id, data)
			if failure = err; err == nil {
				return found, nil
			}
		}
	}
	return ledger.Crawl{}, failure
}

// oldCrawl is readOld for a tenant, or for all. A record that is missing counts as damaged, if anything else shows that its crawl exists.
func (c Catalog) oldCrawl(ctx context.Context, tenant, id string) (ledger.Crawl, error) {
	found, err := readOld(ctx, c.Store, id)
	if damaged := errors.Is(err, pack.ErrDamaged); damaged && tenant == "" || !damaged && !errors.Is(err, ledger.ErrNoCrawl) {
		return found, err
	}
	var exists bool
	if tenant != "" {
		exists, err = c.isInOld(ctx, oldListOf(tenant), id)
	} else if exists, err = c.isInOld(ctx, oldEveryone, id); err == nil && !exists {
		var size int64
		if size, err = c.sealedBytes(ctx, id); err == nil && size == 0 && ledger.View(c.Ledger, (*rules.Catalog).Root).GetOld() == wire.OldRecords_OLD_DAMAGED {
			var ids []string
			ids, err = c.allOldIDs(ctx, "")
			exists = slices.Contains(ids, id)
		}
		exists = exists || size > 0
	}
	if err != nil || !exists {
		return ledger.Crawl{}, cmp.Or(err, ledger.ErrNoCrawl)
	}
	return ledger.Crawl{}, errDamaged(id)
}

func (c Catalog) isInOld(ctx context.Context, list, id string) (bool, error) {
	for _, list := range []string{list, copyOf(list)} {
		for _, state := range endedStates() {
			if _, err := store.Read(ctx, c.Store, oldName(list, state, id)); !errors.Is(err, store.ErrNotFound) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// sealedBytes adds up the WARC files in a crawl's folder.
func (c Catalog) sealedBytes(ctx context.Context, id string) (size int64, _ error) {
	for object, err := range c.Store.List(ctx, archive.Folder(id), "") {
		if err != nil {
			return 0, err
		}
		if strings.HasSuffix(object.Name, ".warc.gz") {
			size += object.Size
		}
	}
	return size, nil
}

// oldEntry says which of the tenants has a damaged crawl listed, and about what it was charged for it.
func (c Catalog) oldEntry(ctx context.Context, id string, tenants []string) (*wire.CatalogEntry, error) {
	for _, tenant := range tenants {
		if listed, err := c.isInOld(ctx, oldListOf(tenant), id); err != nil {
			return nil, err
		} else if listed {
			size, err := c.sealedBytes(ctx, id)
			return &wire.CatalogEntry{Tenant: tenant, Charged: size}, err
		}
	}
	return &wire.CatalogEntry{}, nil
}

// oldIDs returns the newest crawls that match, and an id below which it has not looked.
func (c Catalog) oldIDs(ctx context.Context, query ledger.Query) (ids []string, horizon string, _ error) {
	lists := []string{oldListOf(query.Tenant)}
	if query.Tenant == "" {
		lists = []string{oldRecords, oldEveryone}
	}
	var names []string
	for _, state := range endedStates() {
		for i := 0; i < len(lists) && (query.State == "" || query.State == state); i++ {
			after := ""
			if query.Before != "" {
				after = oldName(lists[i], state, query.Before)
			}
			found, err := listOld(ctx, c.Store, lists[i]+string(state)+"/", after, query.Limit+1)
			if err != nil {
				return nil, "", err
			} else if names = append(names, found...); len(found) > query.Limit {
				horizon = max(horizon, oldID(found[query.Limit]))
			}
		}
	}
	if query.Tenant == "" && ledger.View(c.Ledger, (*rules.Catalog).Root).GetOld() == wire.OldRecords_OLD_DAMAGED { // Some formats had no list of everyone's.
		found, err := listOld(ctx, c.Store, oldTenants, "", -1)
		if err != nil {
			return nil, "", err
		}
		names = append(names, slices.DeleteFunc(found, func(name string) bool {
			return query.State != "" && !strings.Contains(name, string(query.State)) || query.Before != "" && oldID(name) >= query.Before
		})...)
	}
	return c.undeleted(names), horizon, nil
}

// allOldIDs returns all the crawls of a tenant, or of all.
func (c Catalog) allOldIDs(ctx context.Context, tenant string) ([]string, error) {
	lists := []string{oldListOf(tenant)}
	if tenant == "" {
		lists = []string{oldRecords, oldEveryone, oldTenants}
	}
	var names []string
	for _, list := range lists {
		found, err := listOld(ctx, c.Store, list, "", -1)
		if err != nil {
			return nil, err
		}
		names = append(names, found...)
	}
	return c.undeleted(names), nil
}

// undeleted returns the crawls of some names, each once.
func (c Catalog) undeleted(names []string) []string {
	ids := map[string]bool{}
	for _, name := range names {
		if id := oldID(name); id != "" && !ledger.Ask(c.Ledger, (*rules.Catalog).IsDeleted, id) {
			ids[id] = true
		}
	}
	return slices.Sorted(maps.Keys(ids))
}

// checkNoOldChild returns nil only if no crawl that is still here has this base.
func (c Catalog) checkNoOldChild(ctx context.Context, base string) error {
	if ledger.View(c.Ledger, (*rules.Catalog).Root).GetOld() == wire.OldRecords_OLD_GONE {
		return nil
	}
	marks, err := listOld(ctx, c.Store, oldChildren+base+"/", "", -1)
	if err = errors.Join(err, c.Ledger.Sync(ctx, c.consistency)); err != nil {
		return err
	}
	for _, mark := range marks {
		child := lastPart(mark)
		entries, _, err := c.stored(ctx, []string{child}, nil)
		if err != nil {
			return err
		} else if entries[child] != nil || !IsID(child) || ledger.Ask(c.Ledger, (*rules.Catalog).IsDeleted, child) {
			continue
		}
		// A deleted crawl's mark stays for good if its record was damaged.
		if _, err := c.readRetired(ctx, "", child); !errors.Is(err, ledger.ErrNoCrawl) {
			return errFollowed
		}
	}
	return nil
}

// deleteOld removes what some deleted crawls may have here.
func (e *Editor) deleteOld(ctx context.Context, deletions map[string]*wire.Deletion, ids []string) error {
	if ledger.View(e.Ledger, (*rules.Catalog).Root).GetOld() == wire.OldRecords_OLD_GONE {
		return nil
	}
	return tree.Each(len(ids), func(i int) error {
		d := deletions[ids[i]]
		if d == nil {
			return nil
		}
		found, err := readOld(ctx, e.Store, ids[i])
		if errors.Is(err, ledger.ErrNoCrawl) || errors.Is(err, pack.ErrDamaged) {
			err = nil
		}
		for _, state := range endedStates() {
			found.ID, found.Record = ids[i], &wire.CrawlRecord{Tenant: d.Tenant, State: string(state)}
			for _, name := range oldObjects(found) {
				if err == nil {
					err = e.Store.Delete(ctx, name)
				}
			}
		}
		return err
	})
}

// MoveOld moves the next old records into the index, and reports whether it should be called again at once.
// It also tells the ledger of the retries among them. That must not wait for room in the
// store, since deleted crawls make none until their retries are known.
func (e *Editor) MoveOld(ctx context.Context) (more bool, _ error) {
	if ledger.View(e.Ledger, (*rules.Catalog).Root).GetOld() == wire.OldRecords_OLD_GONE || time.Since(e.oldPassed) < oldRest {
		return false, nil
	}
	if err := errors.Join(e.CheckStore(ctx), e.Ledger.Sync(ctx, e.consistency)); err != nil {
		return false, err
	}
	names, err := listOld(ctx, e.Store, oldRecords, e.oldAfter, Batch)
	if err != nil {
		return false, err
	} else if len(names) == 0 {
		return false, e.endOldPass(ctx)
	}
	crawls, taken, err := e.readUnmoved(ctx, names)
	if err == nil && len(crawls) > 0 && e.oldFailed == nil {
		err = e.edit(ctx, func(c *change) error {
			for _, found := range crawls {
				c.garbage = append(c.garbage, oldObjects(found)...)
			}
			return c.put(ctx, crawls)
		})
	}
	if errors.Is(err, store.ErrFull) {
		e.oldFailed, err = err, nil
	}
	if err == nil {
		e.oldAfter = names[taken-1]
	}
	return err == nil, err
}

// readUnmoved returns the sound records among the first of some, as far as the index lacks them, and how many it has looked at.
func (e *Editor) readUnmoved(ctx context.Context, names []string) (crawls []ledger.Crawl, taken int, _ error) {
	const maxBytes = 8 * maxPageBytes
	for size := 0; taken < len(names) && size < maxBytes; {
		some := names[taken:min(len(names), taken+2*oldAtOnce)]
		ids := e.undeleted(some)
		entries, err := e.indexOf(ledger.View(e.Ledger, (*rules.Catalog).Root)).entries(ctx, ids...)
		if err != nil {
			return nil, 0, err
		}
		found := make([]ledger.Crawl, len(ids))
		err = tree.Each(len(ids), func(i int) (err error) {
			if entries[ids[i]] != nil {
				return nil
			}
			if found[i], err = readOld(ctx, e.Store, ids[i]); errors.Is(err, ledger.ErrNoCrawl) || errors.Is(err, pack.ErrDamaged) {
				return nil
			} else if err == nil && found[i].Spec.IsRetry() && ledger.View(e.Ledger, (*rules.Catalog).NeedsReview) {
				return e.Term.Update(ctx, func(s *rules.State, t *rules.Tx) {
					s.Catalog.NoteRetry(t, found[i].ID, found[i].Record.Tenant, found[i].Spec.Retry.Of)
				})
			}
			return err
		})
		if err != nil {
			return nil, 0, err
		}
		for _, c := range found {
			if c.ID != "" {
				crawls, size = append(crawls, c), size+len(c.Record.Spec)+rules.SeedBytes(c.Spec.Seeds)
			}
		}
		taken += len(some)
	}
	return crawls, taken, nil
}

// endOldPass notes what is left. If that is no crawl, all the objects that are left are garbage.
func (e *Editor) endOldPass(ctx context.Context) error {
	if err := e.Term.NoteReviewed(ctx); err != nil {
		return err
	}
	failed := e.oldFailed
	if e.oldAfter, e.oldFailed = "", nil; failed != nil {
		e.oldPassed = time.Now().Add(-oldRest * 3 / 4)
		return failed
	}
	ids, err := e.allOldIDs(ctx, "")
	if err != nil {
		return err
	}
	root := ledger.View(e.Ledger, (*rules.Catalog).Root)
	entries, err := e.indexOf(root).entries(ctx, ids...)
	if err != nil {
		return err
	}
	if len(entries) < len(ids) {
		if e.oldPassed = time.Now(); root.GetOld() == wire.OldRecords_OLD_DAMAGED {
			return nil
		}
		return e.edit(ctx, func(c *change) error {
			c.next.Old = wire.OldRecords_OLD_DAMAGED
			return nil
		})
	}
	return e.edit(ctx, func(c *change) error {
		c.next.Old = wire.OldRecords_OLD_GONE
		for _, prefix := range []string{oldRecords, oldTenants, oldEveryone, oldChildren, oldSoon, oldLate, oldCopies} {
			for object, err := range e.Store.List(ctx, prefix, "") {
				if err != nil {
					return err
				}
				c.garbage = append(c.garbage, object.Name)
			}
		}
		return nil
	})
}
