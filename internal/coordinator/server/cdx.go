package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/archive/cdx"
)

const jsonLinesType = "text/x-ndjson" // as pywb has it

func (s *Server) cdxReplies() map[string]*huma.Response {
	replies := s.downloadReplies(cdxjType, nil)
	replies["200"].Content[jsonLinesType] = &huma.MediaType{}
	delete(replies, "206")
	return replies
}

func (s *Server) addCDXRoute() {
	add(s, route{id: "lookup-cdx", method: http.MethodGet, path: "/v1/crawls/{id}/cdx", access: reader, basic: true, download: true, readToken: true, replies: s.cdxReplies(),
		summary: "Find a URL's records, as pywb's CDX server does",
		details: "The answer is lines of the CDXJ, or none. Each gives the offset and length of a record, which /warc serves by Range."}, s.lookUp)
}

type cdxInput struct {
	CrawlPath
	cdx.Params
	Originals bool `query:"originals" doc:"For a retry: also search the crawls that it retries. A read token always does."`
	Exact     bool `query:"exact" doc:"Add exact_timestamp to each line, as a collection's index does."`
}

func (s *Server) lookUp(ctx context.Context, caller Caller, in *cdxInput) (*huma.StreamResponse, error) {
	c, err := s.exportableWith(ctx, caller, in.ID, in.Originals || caller.readsOnly)
	if err != nil {
		return nil, err
	}
	if !caller.readsOnly { // Only a replay tool is led to the embeds that the crawl has left to others.
		c.Originals = nil
	}
	c.Exact = in.Exact
	query, err := cdxQuery(in.Params)
	if err != nil {
		return nil, err
	}
	name := s.ownersNames(ctx, c.ID)
	if caller.readsOnly {
		name = s.readersNames(c.ID)
	}
	lines, err := s.cfg.Exports.Lookup(ctx, c, query, name)
	return stream(func(w http.ResponseWriter, _ *http.Request) {
		_ = writeLines(w, in.Params, lines) // it fails only if the client has gone
	}), err
}

func cdxQuery(params cdx.Params) (cdx.Query, error) {
	query, err := params.Query()
	if blamed, ok := errors.AsType[*cdx.ParamError](err); ok {
		err = invalid("query."+blamed.Name, "%s", blamed.Message)
	}
	return query, err
}

func writeLines(w http.ResponseWriter, params cdx.Params, lines []byte) error {
	w.Header().Set("Content-Type", cdxjType)
	if params.Output == "json" {
		w.Header().Set("Content-Type", jsonLinesType)
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(clientTimeout)) // not every writer has deadlines
	_, err := w.Write(lines)
	return err
}
