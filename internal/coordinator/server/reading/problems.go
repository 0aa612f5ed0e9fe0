package reading

import (
	"context"
	"net/http"
	"strconv"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/web/embeds"
)

func (s *Service) addProblemsRoute(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "list-problems", Method: http.MethodGet, Path: "/v1/crawls/{id}/problems", Access: httpapi.Reader,
		Narrow: httpapi.OneCrawl, Work: httpapi.Download,
		Summary: "List the files that a crawl has failed to save, by the number of pages that they spoil",
		Details: "A retry's list has what it and the crawls before it still lack. The first call reads the pages again, which may take a while."}, s.listProblems)
}

type problemsInput struct {
	httpapi.CrawlPath
	Limit  int `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	Cursor int `query:"cursor" minimum:"0" doc:"The last answer's next."`
}

func (s *Service) listProblems(ctx context.Context, caller httpapi.Caller, in *problemsInput) (*httpapi.Reply[api.MissingFileList], error) {
	c, err := s.exportableWith(ctx, caller, in.ID, true)
	if err != nil {
		return nil, err
	}
	c.Originals = s.originalsOf(c.Tenant)
	all, err := s.cfg.Exports.Problems(ctx, c, export.Embeds{Of: embeds.Of, Roles: embeds.Roles, RoleByName: embeds.RoleByName})
	if err != nil {
		return nil, err
	}
	list := api.MissingFileList{Problems: []api.MissingFile{}, Total: len(all.Problems), Sampled: all.Sampled}
	rest := all.Problems[min(in.Cursor, list.Total):]
	if len(rest) > in.Limit {
		rest, list.Next = rest[:in.Limit], new(strconv.Itoa(in.Cursor+in.Limit))
	}
	for _, p := range rest {
		list.Problems = append(list.Problems, api.MissingFile(p))
	}
	return httpapi.ReplyWith(list, nil)
}
