package server

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

func (s *Server) addCDXRoute() {
	replies := s.downloadReplies(cdxjType, nil)
	delete(replies, "206")
	add(s, route{id: "lookup-cdx", method: http.MethodGet, path: "/v1/crawls/{id}/cdx", basic: true, download: true, replies: replies,
		summary: "Find a URL's records, as pywb's remote index expects",
		details: "The answer is lines of the CDXJ, or none. Each gives the offset and length of a record, which /warc serves by Range."}, s.lookUp)
}

// The names are those of pywb's CDX server.
type cdxInput struct {
	CrawlPath
	URL     string `query:"url" maxLength:"8192" doc:"Required. URLs that a replay tool takes for the same match too, such as those with www. or another scheme."`
	Match   string `query:"matchType" enum:"exact,prefix,host,domain" default:"exact"`
	Closest string `query:"closest" doc:"A time such as 20270131120000, or the start of one. Exact matches come nearest first."`
	Limit   int    `query:"limit" minimum:"1" default:"1000" doc:"At most 10,000 lines are given, and about 4 MiB."`
}

const maxCDXLines = 10_000

func (s *Server) lookUp(ctx context.Context, caller Caller, in *cdxInput) (*huma.StreamResponse, error) {
	c, err := s.exportable(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	url := in.URL
	if url == "" {
		return nil, invalid("query.url", "say which URL to look up")
	}
	if scheme, _, ok := strings.Cut(url, "://"); !ok || strings.ContainsAny(scheme, "/?") {
		url = "http://" + url
	}
	normal, _ := weburl.Normalize(url) // what is no URL matches nothing
	query := export.Query{URL: cmp.Or(normal, url), Match: in.Match, Limit: min(in.Limit, maxCDXLines)}
	if in.Closest != "" {
		query.Closest, _ = time.Parse(index.TimeLayout[:min(len(in.Closest), len(index.TimeLayout))], in.Closest)
	}
	lines, err := s.cfg.Exports.Lookup(ctx, c, query)
	return stream(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", cdxjType)
		_, _ = w.Write(lines) // it fails only if the client has gone
	}), err
}
