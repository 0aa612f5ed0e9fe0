package server

import (
	"context"
	"fmt"
	"net/http"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/ledger"
)

func (s *Server) addCollectionLinkRoute() {
	add(s, route{id: "create-collection-replay-link", method: http.MethodPost, path: "/v1/collections/{name}/replay-link", access: reader, harmless: true,
		summary: "Make a link that replays a collection as the public pages do, also a private one, without a token for 12 hours",
		details: "The link ends with the token that made it. It obeys blocks, and shows withheld crawls only to a request that also has a token, or to a browser that was signed in."},
		s.createCollectionLink)
}

type collectionLinkInput struct {
	CollectionPath
	SignedIn bool `query:"signed_in" doc:"Also answer with signed_in_url."`
}

func (s *Server) createCollectionLink(ctx context.Context, caller Caller, in *collectionLinkInput) (*reply[api.ReplayLink], error) {
	c, err := s.collection(ctx, caller, in.CollectionPath)
	if err != nil {
		return nil, err
	}
	links := public.ReplayLinks{Origin: s.cfg.Public, Secret: s.cfg.Secret, OperatorToken: s.cfg.OperatorToken}
	link := api.ReplayLink{ExpiresAt: caller.linkExpiry(replayLife)}
	if link.URL, link.SignedInURL = links.Make(c.Record, caller.token, link.ExpiresAt); link.URL == "" {
		return nil, fmt.Errorf("%w: this cluster has no address at which to replay collections; ask its operator for --public-listen", ledger.ErrConflict)
	} else if !in.SignedIn {
		link.SignedInURL = ""
	}
	return replyWith(link, nil)
}
