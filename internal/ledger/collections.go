package ledger

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// Collection is a collection at one revision.
type Collection = rules.Collection

// Errors of collections and labels.
var (
	ErrNoCollection = rules.ErrNoCollection
	ErrReindexing   = rules.ErrReindexing
	ErrStale        = rules.ErrStale
)

// CreateCollection gives a record its id and its time. With an idempotency key, repeating it is no conflict.
func (l *Ledger) CreateCollection(ctx context.Context, call *Call, record *wire.CollectionRecord, key string) (Collection, error) {
	record.Id, record.Created = newID(), time.Now().UnixNano()
	request := requestDigest("collection/"+rules.CollectionPath(record.Tenant, record.Name), key)
	return l.updateCollection(ctx, call, record.Tenant, record.Name, func(s *rules.State, t *rules.Tx) error { return s.Collections.Create(t, record, request) })
}

// EditCollection does nothing if a change with the same key has been made. It may call edit more than once, under the mirror's lock.
func (l *Ledger) EditCollection(ctx context.Context, call *Call, tenant, name, key string, edit func(*wire.CollectionRecord) error) (Collection, error) {
	request := requestDigest("collection-change/"+rules.CollectionPath(tenant, name), key)
	return l.updateCollection(ctx, call, tenant, name, func(s *rules.State, t *rules.Tx) error { return s.Collections.Edit(t, tenant, name, request, edit) })
}

func (l *Ledger) updateCollection(ctx context.Context, call *Call, tenant, name string, decide func(*rules.State, *rules.Tx) error) (Collection, error) {
	if err := l.Update(ctx, call, decide); err != nil {
		return Collection{}, err
	}
	return View2(l, func(s *rules.State) (Collection, error) { return s.Collections.Get(tenant, name) })
}

// LocateCollection says where a collection's captures are found. If the caller names a table that it has
// found damaged, the index is made again. It waits a few seconds for that, and then fails with ErrReindexing.
func (l *Ledger) LocateCollection(ctx context.Context, consistency Consistency, c *wire.CollectionRecord, damaged string) (*wire.CollectionManifest, error) {
	if damaged != "" {
		if err := l.Reindex(ctx, c, damaged); err != nil {
			return nil, err
		}
	}
	index, err := Read(ctx, l, consistency, func(s *rules.State) (rules.Index, error) { return s.Collections.Index(c.Id) })
	isWhole := func(s *rules.State) bool {
		index, err = s.Collections.Index(c.Id)
		return index.Collection.GetReindexBelow() == ""
	}
	if index.Collection.GetReindexBelow() != "" && l.mirror.Await(ctx, isWhole) != nil {
		return nil, ErrReindexing
	}
	return &wire.CollectionManifest{Tables: index.Tables, Memberships: slices.Collect(maps.Values(index.Memberships))}, err
}
