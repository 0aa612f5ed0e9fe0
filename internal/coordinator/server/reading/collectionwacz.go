package reading

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/search"
	"github.com/harborlight/fairshare/internal/web/embeds"
)

const waczType = "application/wacz"

func (s *Service) addCollectionWACZRoute(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "download-collection", Method: http.MethodGet, Path: "/v1/collections/{name}/wacz", Access: httpapi.Reader,
		Narrow: httpapi.OneCollection, Work: httpapi.Download, Accepts: httpapi.SignedLink, Replies: outputReplies(r, waczType, nil),
		Summary: "Download a collection's ended crawls, or one site or some dates of those, as one WACZ that stands alone",
		Details: "It has the embeds of the chosen pages and the originals of their revisits, whatever their hosts and dates. Blocked captures are left out. " +
			"Withheld crawls are not. To resume, send Range with the ETag as If-Range. Any coordinator goes on for as long as the download would have the same captures, as at Content-Location it does while further crawls end."}, s.downloadCollection)
	httpapi.Add(r, httpapi.Route{ID: "create-collection-download-link", Method: http.MethodPost, Path: "/v1/collections/{name}/download-link", Access: httpapi.Reader,
		ChangesNothing: true, Narrow: httpapi.OneCollection,
		Summary: "Make a link that downloads a collection without a token for 15 minutes",
		Details: "Whoever has the link can change its site and its dates, and so download all of the collection."}, s.createCollectionLink)
}

type collectionWACZInput struct {
	httpapi.CollectionPath
	api.Selection
	TransferInput
	Signature string `query:"signature" doc:"From a download link, in place of a token."`
	AsOf      string `query:"as_of" maxLength:"300" doc:"From a link, a 202 or Content-Location: the download as it was then, or 409."`
}

type collectionLinkInput struct {
	httpapi.CollectionPath
	api.Selection
}

func (s *Service) createCollectionLink(ctx context.Context, caller httpapi.Caller, in *collectionLinkInput) (*httpapi.Reply[api.DownloadLink], error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	selection, err := s.selectionOf(c, in.Selection)
	if err != nil {
		return nil, err
	}
	edition, err := s.cfg.Exports.EditionOf(ctx, selection)
	if err != nil {
		return nil, err
	}
	path, expiry := "/v1/collections/"+c.Record.Name+"/wacz", caller.LinkExpiry(httpapi.LinkLife) // names need no escaping
	signature, err := s.cfg.Links.SignCollection(ctx, caller, c.Record, path, expiry)
	query := url.Values{"signature": {signature}, "as_of": {edition}, "site": {in.Site}, "from": {in.From}, "to": {in.To}}
	maps.DeleteFunc(query, func(_ string, values []string) bool { return values[0] == "" })
	return httpapi.ReplyWith(api.DownloadLink{URL: path + "?" + query.Encode(), ExpiresAt: expiry}, err)
}

func (s *Service) selectionOf(c ledger.Collection, chosen api.Selection) (export.Selection, error) {
	extent, err := search.ExtentOf(chosen.Site, chosen.From, chosen.To)
	if wrong, ok := errors.AsType[*search.ParamError](err); ok {
		err = httpapi.Invalid("query."+wrong.Name, "%s", wrong.Message)
	}
	selection := export.Selection{Record: c.Record, Captures: s.Captures(c), Archives: s.originalsOf(c.Record.Tenant), Search: embeds.WithFiles, Extent: extent}
	selection.Shows, selection.Hiding = s.blocks.Unblocked(c.Record.Tenant, selection.Captures)
	return selection, err
}

func (s *Service) downloadCollection(ctx context.Context, caller httpapi.Caller, in *collectionWACZInput) (*huma.StreamResponse, error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	selection, err := s.selectionOf(c, in.Selection)
	if err != nil {
		return nil, err
	}
	selection.Edition = in.AsOf
	out, err := s.cfg.Exports.OpenCollection(ctx, selection, in.giveUp())
	return s.send(out, err, &in.TransferInput, func(w http.ResponseWriter, _ *http.Request) { attach(w, waczType, c.Record.Name+".wacz") })
}
