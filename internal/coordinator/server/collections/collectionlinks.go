package collections

import (
	"context"
	"fmt"
	"net/http"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
)

func (s *Service) addCollectionLinkRoute(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "create-collection-replay-link", Method: http.MethodPost, Path: "/v1/collections/{name}/replay-link", Access: httpapi.Reader,
		ChangesNothing: true, Narrow: httpapi.OneCollection,
		Summary: "Make a link that replays a collection as the public pages do, also a private one, without a token for 12 hours",
		Details: "The link ends with the token that made it. It obeys blocks, and shows withheld crawls only to a request that also has a token, or to a browser that was signed in."},
		s.createCollectionLink)
}

type collectionLinkInput struct {
	httpapi.CollectionPath
	SignedIn bool `query:"signed_in" doc:"Also answer with signed_in_url."`
}

func (s *Service) createCollectionLink(ctx context.Context, caller httpapi.Caller, in *collectionLinkInput) (*httpapi.Reply[api.ReplayLink], error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	links := public.ReplayLinks{Origin: s.cfg.Public, Secret: s.cfg.Secret, OperatorToken: s.cfg.OperatorToken}
	link := api.ReplayLink{ExpiresAt: caller.LinkExpiry(httpapi.ReplayLife)}
	if link.URL, link.SignedInURL = links.Make(c.Record, caller.Token, link.ExpiresAt); link.URL == "" {
		return nil, fmt.Errorf("%w: this cluster has no address at which to replay collections; ask its operator for --public-listen", ledger.ErrConflict)
	} else if !in.SignedIn {
		link.SignedInURL = ""
	}
	return httpapi.ReplyWith(link, nil)
}
