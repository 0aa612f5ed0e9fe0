package collections

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Service) addCollectionRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "create-collection", Access: httpapi.Curator, Method: http.MethodPost, Path: "/v1/collections", Status: http.StatusCreated, Key: httpapi.KeptByHandler,
		Summary: "Make a collection, which crawls can then name"}, s.createCollection)
	httpapi.Add(r, httpapi.Route{ID: "list-collections", Access: httpapi.Reader, Method: http.MethodGet, Path: "/v1/collections",
		Summary: "List collections, by name"}, s.listCollections)
	httpapi.Add(r, httpapi.Route{ID: "get-collection", Access: httpapi.Reader, Method: http.MethodGet, Path: "/v1/collections/{name}",
		Summary: "Get a collection, and how much it holds"}, s.getCollection)
	httpapi.Add(r, httpapi.Route{ID: "update-collection", Access: httpapi.Curator, Method: http.MethodPatch, Path: "/v1/collections/{name}", Key: httpapi.KeptByHandler,
		Summary: "Change a collection's title, access, search, watch or metadata"}, s.updateCollection)
	httpapi.Add(r, httpapi.Route{ID: "delete-collection", Access: httpapi.Admin, Method: http.MethodDelete, Path: "/v1/collections/{name}",
		Summary: "Delete a collection and its sites. Its crawls stay, in no collection",
		Details: "It is refused with 409 while a schedule names it, other than those of its sites. " +
			"It is also refused while it has runs that keep_days has pruned, unless erase_pruned is true."}, s.deleteCollection)
}

func (s *Service) describeCollection(c ledger.Collection, err error) (api.Collection, error) {
	if err != nil {
		return api.Collection{}, err
	}
	r := c.Record
	shown := api.Collection{
		Name: r.Name, Tenant: r.Tenant, Title: r.Title, Access: r.Access, Search: cmp.Or(r.Search, api.SearchAuto), Watch: watchOf(r.Watch), Metadata: crawl.Metadata{}, CreatedAt: httpapi.TimeOf(r.Created),
		Crawls: c.Crawls, Bytes: c.Bytes, First: httpapi.OptionalTime(c.First), Last: httpapi.OptionalTime(c.Last),
	}
	if r.Access != api.AccessPrivate {
		shown.PublicURL = httpapi.Optional(s.cfg.Public.URL(r.Tenant, r.Name))
	}
	if len(r.Metadata) > 0 {
		err = json.Unmarshal(r.Metadata, &shown.Metadata)
	}
	return shown, err
}

// patchCollection sets the fields that were sent. Its watch must have passed checkWatch.
func patchCollection(caller httpapi.Caller, record *wire.CollectionRecord, patch api.CollectionPatch) (err error) {
	if err := patch.Metadata.Check(); err != nil {
		return httpapi.Invalid("body.metadata", "%v", err)
	}
	if record.Access != api.AccessPrivate || patch.Access != nil && *patch.Access != api.AccessPrivate {
		if err := caller.MustBe(httpapi.Admin, "publish a collection, or change one that is not private"); err != nil {
			return err
		}
	}
	var now crawl.Metadata
	_ = json.Unmarshal(record.Metadata, &now) // It may have none.
	if err := httpapi.CheckMetadataWas(patch.MetadataWas, now); err != nil {
		return err
	}
	if patch.WatchWas != nil && !isWatch(record.Watch, *patch.WatchWas) {
		return httpapi.ErrChanged("watch")
	}
	record.Title, record.Access = *cmp.Or(patch.Title, &record.Title), *cmp.Or(patch.Access, &record.Access)
	record.Search = *cmp.Or(patch.Search, &record.Search)
	if patch.Watch != nil {
		record.Watch = rulesOf(*patch.Watch)
	}
	if patch.Metadata != nil {
		record.Metadata, err = json.Marshal(patch.Metadata)
	}
	return err
}

type createCollectionInput struct {
	Body api.CollectionRequest
}

func (s *Service) createCollection(ctx context.Context, caller httpapi.Caller, in *createCollectionInput) (*httpapi.Created[api.Collection], error) {
	c, err := s.CreateCollection(ctx, caller, in.Body, caller.Key)
	return &httpapi.Created[api.Collection]{Location: "/v1/collections/" + c.Name, Body: c}, err
}

// CreateCollection makes one for the caller's tenant.
func (s *Service) CreateCollection(ctx context.Context, caller httpapi.Caller, r api.CollectionRequest, idempotencyKey string) (api.Collection, error) {
	record := &wire.CollectionRecord{Tenant: caller.Tenant, Name: r.Name, Access: api.AccessPrivate}
	if err := s.checkWatch(ctx, caller, r.Watch); err != nil {
		return api.Collection{}, err
	} else if err := patchCollection(caller, record, r.CollectionPatch); err != nil {
		return api.Collection{}, err
	}
	return s.describeCollection(s.cfg.Ledger.CreateCollection(ctx, caller.Call, record, idempotencyKey))
}

// Collection returns one of the caller's collections.
func (s *Service) Collection(ctx context.Context, caller httpapi.Caller, path httpapi.CollectionPath) (api.Collection, error) {
	return s.describeCollection(s.cfg.Owned.Collection(ctx, caller, path))
}

func (s *Service) getCollection(ctx context.Context, caller httpapi.Caller, in *httpapi.CollectionPath) (*httpapi.Reply[api.Collection], error) {
	return httpapi.ReplyWith(s.Collection(ctx, caller, *in))
}

func (s *Service) listCollections(ctx context.Context, caller httpapi.Caller, query *api.CollectionQuery) (*httpapi.Reply[api.CollectionPage], error) {
	all, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) ([]ledger.Collection, error) {
		return state.Collections.List(caller.ListsFor(query.Tenant), query.Cursor, query.Limit+1), nil
	})
	page, size := api.CollectionPage{Collections: []api.Collection{}}, 0
	for i, c := range all {
		if i == query.Limit || size > httpapi.MaxPageBytes {
			page.Next = new(rules.CollectionPath(all[i-1].Record.Tenant, all[i-1].Record.Name))
			break
		}
		shown, err := s.describeCollection(c, nil)
		if err != nil {
			return nil, err
		}
		page.Collections, size = append(page.Collections, shown), size+proto.Size(c.Record)
	}
	return httpapi.ReplyWith(page, err)
}

type updateCollectionInput struct {
	httpapi.CollectionPath
	Body api.CollectionPatch
}

func (s *Service) updateCollection(ctx context.Context, caller httpapi.Caller, in *updateCollectionInput) (*httpapi.Reply[api.Collection], error) {
	content, err := json.Marshal(in.Body)
	if err != nil {
		return nil, err
	} else if err := s.checkWatch(ctx, caller, in.Body.Watch); err != nil {
		return nil, err
	}
	tenant, key := in.Owner(caller), caller.Asking(string(content)).Key
	return httpapi.ReplyWith(s.describeCollection(s.cfg.Ledger.EditCollection(ctx, caller.Call, tenant, in.Name, key, func(record *wire.CollectionRecord) error {
		return patchCollection(caller, record, in.Body)
	})))
}

type deleteCollectionInput struct {
	httpapi.CollectionPath
	ErasePruned bool `query:"erase_pruned" doc:"Erase the runs that keep_days has pruned, with their captures. What other crawls need of them stays."`
}

// deleteCollection leaves its crawls in no collection.
func (s *Service) deleteCollection(ctx context.Context, caller httpapi.Caller, in *deleteCollectionInput) (*struct{}, error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	return nil, s.cfg.Catalog.At(caller.Consistency).DeleteCollection(ctx, caller.Call, c.Record, in.ErasePruned)
}
