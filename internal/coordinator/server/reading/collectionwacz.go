package reading

import (
	"context"
	"errors"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/search"
)

const waczType = "application/wacz"

func (s *Service) addCollectionWACZRoute(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "download-collection", Method: http.MethodGet, Path: "/v1/collections/{name}/wacz", Access: httpapi.Reader,
		Shows: httpapi.ShowsTopic(rules.TopicCollections, rules.TopicPublic), Work: httpapi.Download, Replies: outputReplies(r, waczType, nil),
		Summary: "Download a collection's ended crawls, or one site or some dates of those, as one WACZ that stands alone",
		Details: "It has the embeds of the chosen pages and the originals of their revisits, whatever their hosts and dates. Blocked captures are left out. " +
			"Withheld crawls are not. To resume, send Range with the ETag as If-Range. Any coordinator goes on for as long as the download would have the same captures."}, s.downloadCollection)
}

type collectionWACZInput struct {
	httpapi.CollectionPath
	api.Selection
	TransferInput
}

func (s *Service) downloadCollection(ctx context.Context, caller httpapi.Caller, in *collectionWACZInput) (*huma.StreamResponse, error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	selection := export.Selection{Record: c.Record, Captures: s.Captures(c), Archives: s.originalsOf(c.Record.Tenant), Embeds: catalog.DecodeEmbeds}
	selection.Extent, err = search.ExtentOf(in.Site, in.From, in.To)
	if wrong, ok := errors.AsType[*search.ParamError](err); ok {
		return nil, httpapi.Invalid("query."+wrong.Name, "%s", wrong.Message)
	}
	selection.Shows, selection.Hiding = s.blocks.Unblocked(c.Record.Tenant, selection.Captures)
	out, err := s.cfg.Exports.OpenCollection(ctx, selection, in.giveUp())
	return s.send(out, err, &in.TransferInput, func(r *http.Request, _ int64) string { return r.URL.RequestURI() }, func(w http.ResponseWriter, _ *http.Request) {
		attach(w, waczType, c.Record.Name+".wacz")
	})
}
