package reading

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
)

const jsonLinesType = "text/x-ndjson" // as pywb has it

func cdxReplies(r *httpapi.Router) map[string]*huma.Response {
	replies := downloadReplies(r, cdxjType, nil)
	replies["200"].Content[jsonLinesType] = &huma.MediaType{}
	delete(replies, "206")
	return replies
}

func (s *Service) addCDXRoute(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "lookup-cdx", Method: http.MethodGet, Path: "/v1/crawls/{id}/cdx", Access: httpapi.Reader, Replies: cdxReplies(r),
		Narrow: httpapi.OneArchive, Work: httpapi.Download, Accepts: httpapi.SignedLink | httpapi.Password | httpapi.ReadToken,
		Summary: "Find a URL's records, as pywb's CDX server does",
		Details: "The answer is lines of the CDXJ, or none. Each gives the offset and length of a record, which /warc serves by Range."}, s.lookUp)
}

type cdxInput struct {
	httpapi.CrawlPath
	cdx.Params
	Originals bool `query:"originals" doc:"For a retry: also search the crawls that it retries. A read token always does."`
	Exact     bool `query:"exact" doc:"Add exact_timestamp to each line, as a collection's index does."`
}

func (s *Service) lookUp(ctx context.Context, caller httpapi.Caller, in *cdxInput) (*huma.StreamResponse, error) {
	c, err := s.exportableWith(ctx, caller, in.ID, in.Originals || caller.ReadsOnly)
	if err != nil {
		return nil, err
	}
	if !caller.ReadsOnly { // Only a replay tool is led to the embeds that the crawl has left to others.
		c.Originals = nil
	}
	c.Exact = in.Exact
	query, err := cdxQuery(in.Params)
	if err != nil {
		return nil, err
	}
	name := s.ownersNames(ctx, caller.Consistency, c.ID)
	if caller.ReadsOnly {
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
		err = httpapi.Invalid("query."+blamed.Name, "%s", blamed.Message)
	}
	return query, err
}

func writeLines(w http.ResponseWriter, params cdx.Params, lines []byte) error {
	w.Header().Set("Content-Type", cdxjType)
	if params.Output == "json" {
		w.Header().Set("Content-Type", jsonLinesType)
	}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(httpapi.ClientTimeout)) // not every writer has deadlines
	_, err := w.Write(lines)
	return err
}
