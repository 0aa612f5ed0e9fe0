package server

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Server) addTokenRoutes() {
	add(s, route{id: "create-token", method: http.MethodPost, path: "/v1/tokens", access: admin, notesKey: true, status: http.StatusCreated,
		summary: "Make a token with a name and a role. It is shown only now"}, s.createToken)
	add(s, route{id: "list-tokens", method: http.MethodGet, path: "/v1/tokens", access: admin,
		summary: "List the named tokens, oldest first"}, s.listTokens)
	add(s, route{id: "delete-token", method: http.MethodDelete, path: "/v1/tokens/{id}", access: admin,
		summary: "End a token, and the links and read tokens that it has made. Its crawls and schedules carry on"}, s.deleteToken)
}

type createTokenInput struct {
	Body api.TokenRequest
}

func (s *Server) createToken(ctx context.Context, caller Caller, in *createTokenInput) (*reply[api.Token], error) {
	token := &wire.TokenRecord{
		Tenant: caller.Tenant, Name: in.Body.Name, Role: string(in.Body.Role),
		Created: time.Now().UnixNano(), CreatedBy: caller.Name, ExpiresUnixMs: caller.token.GetExpiresUnixMs(),
	}
	switch at, latest := in.Body.ExpiresAt, expiryOf(caller.token); {
	case strings.TrimSpace(token.Name) == "":
		return nil, invalid("body.name", "it is blank")
	case at == nil:
	case !at.After(time.Now()) || at.UTC().Year() > 9999: // which JSON could not show
		return nil, invalid("body.expires_at", "it must lie between now and the year 10000")
	case latest != nil && at.Truncate(time.Millisecond).After(*latest): // or an admin could outlast their own expiry
		return nil, invalid("body.expires_at", "it cannot outlast your own token, which expires at %s", latest.Format(time.RFC3339))
	default:
		token.ExpiresUnixMs = at.UnixMilli()
	}
	made, secret, err := s.cfg.Ledger.CreateToken(ctx, token, caller.token, caller.Key)
	if errors.Is(err, ledger.ErrNoToken) {
		return nil, errUnauthorized
	} else if err != nil {
		return nil, err
	}
	shown := describeToken(made)
	shown.Token = secret
	return replyWith(shown, nil)
}

func describeToken(t *wire.TokenRecord) api.Token {
	return api.Token{ID: t.Id, Name: t.Name, Role: api.Role(t.Role), CreatedAt: timeOf(t.Created), CreatedBy: t.CreatedBy, ExpiresAt: expiryOf(t)}
}

func expiryOf(token *wire.TokenRecord) *time.Time {
	if token.GetExpiresUnixMs() == 0 {
		return nil
	}
	return new(time.UnixMilli(token.ExpiresUnixMs).UTC())
}

func (s *Server) listTokens(ctx context.Context, caller Caller, _ *struct{}) (*reply[api.TokenList], error) {
	tokens, err := s.cfg.Ledger.Tokens(ctx, caller.Tenant)
	list := api.TokenList{Tokens: []api.Token{}}
	for _, token := range tokens {
		list.Tokens = append(list.Tokens, describeToken(token))
	}
	return replyWith(list, err)
}

func (s *Server) deleteToken(ctx context.Context, caller Caller, in *idPath) (*struct{}, error) {
	tokens, err := s.cfg.Ledger.Tokens(ctx, caller.Tenant)
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(tokens, func(token *wire.TokenRecord) bool { return token.Id == in.ID }) {
		return nil, ledger.ErrNoToken
	}
	return nil, s.cfg.Ledger.DeleteToken(ctx, caller.Tenant, in.ID)
}
