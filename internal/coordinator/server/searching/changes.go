package searching

// This file lists the changes of a collection's pages, and compares two captures.

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/search"
	"github.com/harborlight/fairshare/internal/search/words"
)

func (s *Service) addChangeRoutes(r *httpapi.Router) {
	const details = "Only a page's text counts, as far as the collection's watch says. Blocked captures are left out. Withheld crawls are not."
	list := r.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[api.ChangeList](), true, "")
	httpapi.Add(r, httpapi.Route{ID: "list-changes", Access: httpapi.Reader, Method: http.MethodGet, Path: "/v1/collections/{name}/changes",
		Work: httpapi.Search, Accepts: httpapi.Password, Details: details,
		Replies: map[string]*huma.Response{"200": {Description: "OK", Content: map[string]*huma.MediaType{"application/json": {Schema: list}, "application/atom+xml": {}, "text/csv": {}}}},
		Summary: "List the pages of a collection that were added, have changed or have gone, newest first"}, s.listChanges)
	httpapi.Add(r, httpapi.Route{ID: "diff", Access: httpapi.Reader, Method: http.MethodGet, Path: "/v1/collections/{name}/diff",
		Work: httpapi.Search, Details: details,
		Summary: "Compare two texts of a page"}, s.diff)
}

type changesInput struct {
	httpapi.CollectionPath
	api.ChangeQuery
	Format string `query:"format" enum:"json,atom,csv" doc:"Default json, or what the header Accept prefers. Without limit and cursor, csv has the whole list."`
	httpapi.Address
}

func (s *Service) listChanges(ctx context.Context, caller httpapi.Caller, in *changesInput) (*public.ChangeAnswer, error) {
	call := public.ChangeCall{Query: in.ChangeQuery, Format: in.Format, Asked: in.Asked()}
	request, err := call.Request()
	if err != nil {
		return nil, refusal(err)
	}
	c, err := s.cfg.Owned.Collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	list, err := s.changes(ctx, caller, c, request)
	if err != nil {
		return nil, err
	}
	answer, err := call.Answer(c.Record, list, in.Origin()+"/#/collections/"+c.Record.Name+"/diff")
	s.cfg.Limiters.Charge(caller.Tenant, httpapi.Searches, len(answer.Body)/httpapi.BytesPerCall)
	return &answer, refusal(err)
}

func (s *Service) changes(ctx context.Context, caller httpapi.Caller, c ledger.Collection, request search.ChangeRequest) (api.ChangeList, error) {
	unended := s.unended([]ledger.Collection{c})
	found, err := compared(ctx, s, caller.Tenant, httpapi.Searches, func(pay words.Payer) (search.Changes, error) {
		return s.engine.Changes(ctx, s.signedIn(ctx, c), request, pay)
	})
	if err != nil {
		return api.ChangeList{}, err
	}
	list := public.ChangesOf(found, s.homeIn(caller, c))
	for i, change := range found.Changes {
		list.Changes[i].Crawl = change.After.Crawl
	}
	list.UnindexedCrawls, list.IndexingStopped = countUnindexed(unended, found.Unindexed), s.whyStopped(found.Unindexed)
	return list, nil
}

// compared is charged for work that compares pages. That first waits for its turn among all tenants.
func compared[T any](ctx context.Context, s *Service, tenant string, kind httpapi.CallKind, work func(words.Payer) (T, error)) (result T, _ error) {
	limit, began := s.comparing, false
	if kind == httpapi.Counts {
		limit = s.counting
	}
	err := limit.Do(ctx, tenant, func() (err error) {
		began = true
		result, err = charged(s, tenant, kind, work)
		return err
	})
	if !began {
		err = fmt.Errorf("%w: this coordinator is comparing too many pages at once", httpapi.ErrUnavailable)
	}
	return result, err
}

func (s *Service) homeIn(caller httpapi.Caller, in ledger.Collection) public.Home {
	return func(c *collection.Capture) string { return s.homeOf(caller, in.Record, c) }
}

type diffInput struct {
	httpapi.CollectionPath
	api.DiffQuery
}

func (s *Service) diff(ctx context.Context, caller httpapi.Caller, in *diffInput) (*httpapi.Reply[api.Diff], error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	d, err := compared(ctx, s, caller.Tenant, httpapi.Searches, func(pay words.Payer) (search.Diff, error) {
		return s.engine.Diff(ctx, s.signedIn(ctx, c), search.DiffParams(in.DiffQuery), pay)
	})
	if errors.Is(err, search.ErrNoText) {
		return nil, noText{err}
	} else if err != nil {
		return nil, err
	}
	shown := public.DiffOf(d, s.homeIn(caller, c))
	s.cfg.Limiters.Charge(caller.Tenant, httpapi.Searches, (4*len(d.After.Text)+100*len(d.Rows))/httpapi.BytesPerCall)
	return httpapi.ReplyWith(shown, nil)
}

// noText is a ledger.ErrNotFound.
type noText struct{ error }

func (noText) Is(target error) bool { return target == ledger.ErrNotFound }
