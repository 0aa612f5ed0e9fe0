package server

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Server) addCollectionRoutes() {
	add(s, route{id: "create-collection", access: curator, notesKey: true, method: http.MethodPost, path: "/v1/collections", status: http.StatusCreated,
		summary: "Make a collection, which crawls can then name"}, s.createCollection)
	add(s, route{id: "list-collections", access: reader, method: http.MethodGet, path: "/v1/collections",
		summary: "List collections, by name"}, s.listCollections)
	add(s, route{id: "get-collection", access: reader, method: http.MethodGet, path: "/v1/collections/{name}",
		summary: "Get a collection, and how much it holds"}, s.getCollection)
	add(s, route{id: "update-collection", access: curator, notesKey: true, method: http.MethodPatch, path: "/v1/collections/{name}",
		summary: "Change a collection's title, access or metadata"}, s.updateCollection)
	add(s, route{id: "delete-collection", access: admin, method: http.MethodDelete, path: "/v1/collections/{name}",
		summary: "Delete a collection. Its crawls stay, in no collection",
		details: "It is refused with 409 while a schedule names it."}, s.deleteCollection)
	s.addCaptureRoutes()
}

// CollectionPath names a collection. It is exported because huma reads only such embedded fields.
type CollectionPath struct {
	Name   string `path:"name"`
	Tenant string `query:"tenant" doc:"For the operator: whose it is."`
}

// owner returns whose collection is meant. If that is a tenant whom the caller may not see, it returns "", who has none.
func (p CollectionPath) owner(caller Caller) string {
	if tenant := cmp.Or(p.Tenant, caller.Tenant); caller.sees(tenant) {
		return tenant
	}
	return ""
}

// collection returns one of the caller's collections.
func (s *Server) collection(ctx context.Context, caller Caller, path CollectionPath) (ledger.Collection, error) {
	return s.cfg.Ledger.Collection(ctx, path.owner(caller), path.Name)
}

func (s *Server) describeCollection(c ledger.Collection, err error) (api.Collection, error) {
	if err != nil {
		return api.Collection{}, err
	}
	r := c.Record
	shown := api.Collection{
		Name: r.Name, Tenant: r.Tenant, Title: r.Title, Access: r.Access, Metadata: crawl.Metadata{}, CreatedAt: timeOf(r.Created),
		Crawls: c.Crawls, Bytes: c.Bytes, First: optionalTime(c.First), Last: optionalTime(c.Last),
	}
	if r.Access != api.AccessPrivate {
		shown.PublicURL = optional(s.cfg.Public.URL(r.Tenant, r.Name))
	}
	if len(r.Metadata) > 0 {
		err = json.Unmarshal(r.Metadata, &shown.Metadata)
	}
	return shown, err
}

// patchCollection sets the fields that were sent.
func patchCollection(caller Caller, record *wire.CollectionRecord, patch api.CollectionPatch) (err error) {
	if err := patch.Metadata.Check(); err != nil {
		return invalid("body.metadata", "%v", err)
	}
	if record.Access != api.AccessPrivate || patch.Access != nil && *patch.Access != api.AccessPrivate {
		if err := caller.mustBe(admin, "publish a collection, or change one that is not private"); err != nil {
			return err
		}
	}
	var now crawl.Metadata
	_ = json.Unmarshal(record.Metadata, &now) // It may have none.
	if err := checkMetadataWas(patch.MetadataWas, now); err != nil {
		return err
	}
	record.Title, record.Access = *cmp.Or(patch.Title, &record.Title), *cmp.Or(patch.Access, &record.Access)
	if patch.Metadata != nil {
		record.Metadata, err = json.Marshal(patch.Metadata)
	}
	return err
}

type createCollectionInput struct {
	Body api.CollectionRequest
}

func (s *Server) createCollection(ctx context.Context, caller Caller, in *createCollectionInput) (*created[api.Collection], error) {
	c, err := s.CreateCollection(ctx, caller, in.Body, caller.Key)
	return &created[api.Collection]{Location: "/v1/collections/" + c.Name, Body: c}, err
}

// CreateCollection makes one for the caller's tenant.
func (s *Server) CreateCollection(ctx context.Context, caller Caller, r api.CollectionRequest, idempotencyKey string) (api.Collection, error) {
	record := &wire.CollectionRecord{Tenant: caller.Tenant, Name: r.Name, Access: api.AccessPrivate}
	if err := patchCollection(caller, record, r.CollectionPatch); err != nil {
		return api.Collection{}, err
	}
	return s.describeCollection(s.cfg.Ledger.CreateCollection(ctx, record, idempotencyKey))
}

// Collection returns one of the caller's collections.
func (s *Server) Collection(ctx context.Context, caller Caller, path CollectionPath) (api.Collection, error) {
	return s.describeCollection(s.collection(ctx, caller, path))
}

func (s *Server) getCollection(ctx context.Context, caller Caller, in *CollectionPath) (*reply[api.Collection], error) {
	return replyWith(s.Collection(ctx, caller, *in))
}

func (s *Server) listCollections(ctx context.Context, caller Caller, query *api.CollectionQuery) (*reply[api.CollectionPage], error) {
	all, err := s.cfg.Ledger.Collections(ctx, caller.listsFor(query.Tenant), query.Cursor, query.Limit+1)
	page, size := api.CollectionPage{Collections: []api.Collection{}}, 0
	for i, c := range all {
		if i == query.Limit || size > maxPageBytes {
			page.Next = new(rules.CollectionPath(all[i-1].Record.Tenant, all[i-1].Record.Name))
			break
		}
		shown, err := s.describeCollection(c, nil)
		if err != nil {
			return nil, err
		}
		page.Collections, size = append(page.Collections, shown), size+len(c.Record.Metadata)+len(c.Record.Title)
	}
	return replyWith(page, err)
}

type updateCollectionInput struct {
	CollectionPath
	Body api.CollectionPatch
}

func (s *Server) updateCollection(ctx context.Context, caller Caller, in *updateCollectionInput) (*reply[api.Collection], error) {
	content, err := json.Marshal(in.Body)
	if err != nil {
		return nil, err
	}
	tenant, key := in.owner(caller), caller.asking(string(content)).Key
	return replyWith(s.describeCollection(s.cfg.Ledger.EditCollection(ctx, tenant, in.Name, key, func(record *wire.CollectionRecord) error {
		return patchCollection(caller, record, in.Body)
	})))
}

func (s *Server) deleteCollection(ctx context.Context, caller Caller, in *CollectionPath) (*struct{}, error) {
	return nil, s.DeleteCollection(ctx, caller, *in)
}

// DeleteCollection leaves its crawls in no collection.
func (s *Server) DeleteCollection(ctx context.Context, caller Caller, path CollectionPath) error {
	c, err := s.collection(ctx, caller, path)
	if err != nil {
		return err
	}
	return s.cfg.Catalog.DeleteCollection(ctx, c.Record)
}
