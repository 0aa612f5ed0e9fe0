package reading

// This file looks up the captures of collections.

import (
	"context"
	"errors"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Service) addCaptureRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "lookup-collection-cdx", Access: httpapi.Reader, Method: http.MethodGet, Path: "/v1/collections/{name}/cdx", Replies: cdxReplies(r),
		Narrow: httpapi.OneCollection, Accepts: httpapi.Password,
		Summary: "Find every capture of a URL in a collection's ended crawls, as pywb's CDX server does",
		Details: "A line's filename begins with the id of its crawl, whose /warc?name=FILENAME serves the record by Range."}, s.lookUpInCollection)
	httpapi.Add(r, httpapi.Route{ID: "search-pages", Access: httpapi.Reader, Method: http.MethodGet, Path: "/v1/collections/{name}/pages",
		Summary: "Find a collection's pages by words in their titles and URLs, newest first"}, s.searchPages)
}

// Captures returns a reader of a collection that has just been read from the ledger. It is for one call.
func (s *Service) Captures(c ledger.Collection) *collection.Reader {
	consistency := ledger.Latest.SyncedAtFirst()
	locate := func(ctx context.Context, damaged string) (*wire.CollectionManifest, error) {
		return s.cfg.Ledger.LocateCollection(ctx, consistency(), c.Record, damaged)
	}
	return s.cfg.Exports.Collection(c.Record.Tenant, locate, s.originalsOf(c.Record.Tenant))
}

type collectionCDXInput struct {
	httpapi.CollectionPath
	cdx.Params
}

func (s *Service) lookUpInCollection(ctx context.Context, caller httpapi.Caller, in *collectionCDXInput) (*huma.StreamResponse, error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	query, err := cdxQuery(in.Params)
	if err != nil {
		return nil, err
	}
	captures, home := s.Captures(c), c.Record.Id
	lookUp := func(ctx context.Context, query cdx.Query) ([]byte, *cdx.Query, error) {
		ctx, cancel := context.WithTimeout(ctx, httpapi.CallTimeout)
		defer cancel()
		lines, rest, err := captures.Lookup(ctx, query, nil, func(c *collection.Capture) string {
			isPruned := c.Deleted && !ledger.View(s.cfg.Ledger, func(state *rules.State) bool { return state.Collections.IsExternalSourceOf(home, c.Crawl) })
			return export.CDXJLine(c.Key, &c.Entry, s.filename(c.Crawl, &c.Entry, isPruned))
		})
		s.cfg.Limiters.Charge(caller.Tenant, httpapi.Reads, httpapi.CallsPerLookup+len(lines)/httpapi.BytesPerCall)
		return lines, rest, err
	}
	lines, rest, err := lookUp(ctx, query)
	return stream(func(w http.ResponseWriter, r *http.Request) {
		for err == nil {
			if err = writeLines(w, in.Params, lines); err == nil && rest == nil {
				return
			} else if err == nil {
				lines, rest, err = lookUp(r.Context(), *rest)
			}
		}
		panic(http.ErrAbortHandler) // or the part would pass for the whole
	}), err
}

type pagesInput struct {
	httpapi.CollectionPath
	api.PageQuery
}

func (s *Service) searchPages(ctx context.Context, caller httpapi.Caller, in *pagesInput) (*httpapi.Reply[api.PageList], error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	found, next, err := s.Captures(c).Pages(ctx, collection.PageQuery{Words: in.Words, Cursor: in.Cursor, Limit: in.Limit}, nil)
	s.cfg.Limiters.Charge(caller.Tenant, httpapi.Reads, httpapi.CallsPerLookup)
	if errors.Is(err, collection.ErrCursor) {
		return nil, httpapi.Invalid("query.cursor", "%v", err)
	}
	list := api.PageList{Pages: make([]api.Page, len(found)), Next: httpapi.Optional(next)}
	for i, c := range found {
		list.Pages[i] = api.Page{URL: c.URL, Time: c.Time, Timestamp: c.Time.Format(index.TimeLayout), ExactTimestamp: c.ExactTimestamp(), Title: c.Title, Crawl: c.Crawl}
	}
	return httpapi.ReplyWith(list, err)
}
