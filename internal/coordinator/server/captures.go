package server

// This file looks up the captures of collections.

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/wire"
)

// callsPerLookup is what its tenant pays for a lookup's reads from the store, which every crawl's commits need too.
const callsPerLookup = 4

func (s *Server) addCaptureRoutes() {
	add(s, route{id: "lookup-collection-cdx", access: reader, method: http.MethodGet, path: "/v1/collections/{name}/cdx", basic: true, replies: s.cdxReplies(),
		summary: "Find every capture of a URL in a collection's ended crawls, as pywb's CDX server does",
		details: "A line's filename begins with the id of its crawl, whose /warc?name=FILENAME serves the record by Range."}, s.lookUpInCollection)
	add(s, route{id: "search-pages", access: reader, method: http.MethodGet, path: "/v1/collections/{name}/pages",
		summary: "Find a collection's pages by words in their titles and URLs, newest first"}, s.searchPages)
	s.addCollectionLinkRoute()
}

// Captures returns a reader of a collection that has just been read from the ledger. It is for one call.
func (s *Server) Captures(c ledger.Collection) *collection.Reader {
	var asked atomic.Bool
	locate := func(ctx context.Context, damaged string) (*wire.CollectionManifest, error) {
		if !asked.Swap(true) {
			ctx = kv.Synced(ctx)
		}
		return s.cfg.Ledger.LocateCollection(ctx, c.Record, damaged)
	}
	return s.cfg.Exports.Collection(c.Record.Tenant, locate, s.originalsOf(c.Record.Tenant))
}

type collectionCDXInput struct {
	CollectionPath
	cdx.Params
}

func (s *Server) lookUpInCollection(ctx context.Context, caller Caller, in *collectionCDXInput) (*huma.StreamResponse, error) {
	c, err := s.collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	query, err := cdxQuery(in.Params)
	if err != nil {
		return nil, err
	}
	captures, home := s.Captures(c), c.Record.Id
	lookUp := func(ctx context.Context, query cdx.Query) ([]byte, *cdx.Query, error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		lines, rest, err := captures.Lookup(ctx, query, nil, func(c *collection.Capture) string {
			isPruned := c.Deleted && !s.cfg.Ledger.IsExternalSourceOf(home, c.Crawl)
			return export.CDXJLine(c.Key, &c.Entry, s.filename(c.Crawl, &c.Entry, isPruned))
		})
		s.limiters.of(caller.Tenant, reads).charge(callsPerLookup + len(lines)/bytesPerCall)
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
	CollectionPath
	api.PageQuery
}

func (s *Server) searchPages(ctx context.Context, caller Caller, in *pagesInput) (*reply[api.PageList], error) {
	c, err := s.collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	found, next, err := s.Captures(c).Pages(ctx, collection.PageQuery{Words: in.Words, Cursor: in.Cursor, Limit: in.Limit}, nil)
	s.limiters.of(caller.Tenant, reads).charge(callsPerLookup)
	if errors.Is(err, collection.ErrCursor) {
		return nil, invalid("query.cursor", "%v", err)
	}
	list := api.PageList{Pages: make([]api.Page, len(found)), Next: optional(next)}
	for i, c := range found {
		list.Pages[i] = api.Page{URL: c.URL, Time: c.Time, Timestamp: c.Time.Format(index.TimeLayout), ExactTimestamp: c.ExactTimestamp(), Title: c.Title, Crawl: c.Crawl}
	}
	return replyWith(list, err)
}
