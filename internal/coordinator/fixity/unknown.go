package fixity

// After going back to a backup, the replica has crawls of which the cluster knows nothing. Those may be the only copies, so they
// stay, and the operator is told. The store has an empty object for each, unknown/ID/TENANT, so that they go with their tenant.

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

const unknownPrefix, ownerMark = "unknown/", "owned-by-"

// unknownCrawls stands for those of deleted tenants among the crawls with which the replica is behind.
const unknownCrawls = "unknown crawls"

// ownerNote names an empty object among a crawl's receipts. Cold files cannot be read, and an import that is not sealed yet names no tenant.
func ownerNote(c ledger.Crawl) string {
	return receiptOf(archive.Folder(c.ID)) + ownerMark + c.Record.Tenant
}

func isOwnerNote(name string) bool { return strings.HasPrefix(path.Base(name), ownerMark) }

// noteOwner comes before any of a crawl's files.
func (k *keeper) noteOwner(ctx context.Context, c ledger.Crawl) error {
	_, err := store.Read(ctx, k.replica, ownerNote(c))
	if errors.Is(err, store.ErrNotFound) {
		return store.Write(ctx, k.replica, ownerNote(c), nil)
	} else if store.ColdObject(err) != "" {
		return nil
	}
	return err
}

// findUnknown goes through the replica's folders from one id until before another, or to the end if that is empty.
// It lists before it looks for a crawl, so one that it does not find is not merely new.
func (r *replicator) findUnknown(ctx context.Context, from, until string, isKnown func(id string) bool) error {
	ids, err := onLeash(r.leash, func() ([]string, error) { return foldersIn(ctx, r.Replica.Store, from, until) })
	if err != nil {
		return err
	}
	for _, id := range slices.DeleteFunc(ids, isKnown) {
		isUnknown, err := r.isUnknown(ctx, id)
		if isUnknown {
			err = r.noteUnknown(ctx, id)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func foldersIn(ctx context.Context, s store.Store, from, until string) (ids []string, _ error) {
	for object, err := range s.List(store.AmongVersions(ctx), archive.Prefix, archive.Prefix+from) {
		id, _, _ := strings.Cut(strings.TrimPrefix(object.Name, archive.Prefix), "/")
		if err != nil || until != "" && id >= until {
			return ids, err
		} else if catalog.IsID(id) && (len(ids) == 0 || ids[len(ids)-1] != id) {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

func (r *replicator) isUnknown(ctx context.Context, id string) (bool, error) {
	_, err := r.catalog.Needed(ctx, "", id)
	if errors.Is(err, ledger.ErrNoCrawl) {
		return !ledger.Ask(r.Ledger, (*rules.Catalog).IsDeleted, id), nil
	} else if catalog.IsRecordDamaged(err) {
		return false, nil
	}
	return false, err
}

func (r *replicator) noteUnknown(ctx context.Context, id string) error {
	tenant, err := r.ownerOf(ctx, id)
	if err != nil {
		return err
	} else if tenant == "" {
		r.Log.Warn("the replica has files of an unknown crawl and tenant; delete them by hand unless you need them", "folder", archive.Folder(id))
		return nil
	}
	r.Log.Warn("the replica has files of an unknown crawl, which stay until their tenant is deleted", "folder", archive.Folder(id), "tenant", tenant)
	return store.Write(ctx, r.Store, unknownPrefix+id+"/"+tenant, nil)
}

// ownerOf returns the tenant of a folder in the replica, or "" if nothing tells. Up to format 14, only the warcinfo records did.
func (r *replicator) ownerOf(ctx context.Context, id string) (string, error) {
	notes, err := r.replica.names(ctx, receiptOf(archive.Folder(id)))
	if err != nil {
		return "", err
	} else if i := slices.IndexFunc(notes, isOwnerNote); i >= 0 {
		return strings.TrimPrefix(path.Base(notes[i]), ownerMark), nil
	}
	return catalog.TenantOfFolder(ctx, r.replica, id)
}

// eraseUnknown deletes those of the unknown crawls whose tenants have been deleted.
func (r *replicator) eraseUnknown(ctx context.Context) error {
	deleted := ledger.View(r.Ledger, (*rules.Accounts).DeletedTenants)
	if len(deleted) == 0 {
		return nil
	}
	defer wait.Sleep(ctx, probeInterval)
	names, failures := r.main.names(ctx, unknownPrefix)
	for _, name := range names {
		id, tenant, _ := strings.Cut(strings.TrimPrefix(name, unknownPrefix), "/")
		if !catalog.IsID(id) || !slices.Contains(deleted, tenant) {
			continue
		}
		r.await(unknownCrawls)
		failure := r.prune(ctx, id) // It spares what a known crawl has, and waits until no restore can undo the deletion.
		if failure == nil {
			failure = r.Store.Delete(ctx, name)
		}
		failures = errors.Join(failures, failure)
	}
	if failures == nil {
		r.arrived(unknownCrawls)
	}
	return failures
}
