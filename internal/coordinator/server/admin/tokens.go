package admin

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Service) addTokenRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "create-token", Method: http.MethodPost, Path: "/v1/tokens", Access: httpapi.Admin, Status: http.StatusCreated, Key: httpapi.KeptByHandler,
		Summary: "Make a token with a name and a role. It is shown only now"}, s.createToken)
	httpapi.Add(r, httpapi.Route{ID: "list-tokens", Method: http.MethodGet, Path: "/v1/tokens", Access: httpapi.Admin,
		Summary: "List the named tokens, oldest first"}, s.listTokens)
	httpapi.Add(r, httpapi.Route{ID: "delete-token", Method: http.MethodDelete, Path: "/v1/tokens/{id}", Access: httpapi.Admin,
		Summary: "End a token, and the links and read tokens that it has made. Its crawls and schedules carry on"}, s.deleteToken)
}

type createTokenInput struct {
	Body api.TokenRequest
}

func (s *Service) createToken(ctx context.Context, caller httpapi.Caller, in *createTokenInput) (*httpapi.Reply[api.Token], error) {
	token := &wire.TokenRecord{
		Tenant: caller.Tenant, Name: in.Body.Name, Role: string(in.Body.Role),
		Created: time.Now().UnixNano(), CreatedBy: caller.Name, ExpiresUnixMs: caller.Token.GetExpiresUnixMs(),
		BySignIn: caller.Token.GetBySignIn(), // or an admin could outlast the provider that has made them one
	}
	switch at, latest := in.Body.ExpiresAt, httpapi.ExpiryOf(caller.Token); {
	case strings.TrimSpace(token.Name) == "":
		return nil, httpapi.Invalid("body.name", "it is blank")
	case at == nil:
	case !at.After(time.Now()) || at.UTC().Year() > 9999: // which JSON could not show
		return nil, httpapi.Invalid("body.expires_at", "it must lie between now and the year 10000")
	case latest != nil && at.Truncate(time.Millisecond).After(*latest): // or an admin could outlast their own expiry
		return nil, httpapi.Invalid("body.expires_at", "it cannot outlast your own token, which expires at %s", latest.Format(time.RFC3339))
	default:
		token.ExpiresUnixMs = at.UnixMilli()
	}
	made, secret, err := s.cfg.Ledger.CreateToken(ctx, caller.Call, token, caller.Token, caller.Key)
	if errors.Is(err, ledger.ErrNoToken) {
		return nil, httpapi.ErrUnauthorized
	} else if err != nil {
		return nil, err
	}
	shown := describeToken(made)
	shown.Token = secret
	return httpapi.ReplyWith(shown, nil)
}

func describeToken(t *wire.TokenRecord) api.Token {
	return api.Token{ID: t.Id, Name: t.Name, Role: api.Role(t.Role), CreatedAt: httpapi.TimeOf(t.Created), CreatedBy: t.CreatedBy, ExpiresAt: httpapi.ExpiryOf(t)}
}

func (s *Service) listTokens(ctx context.Context, caller httpapi.Caller, _ *struct{}) (*httpapi.Reply[api.TokenList], error) {
	tokens, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) ([]*wire.TokenRecord, error) {
		return state.Accounts.Tokens(caller.Tenant), nil
	})
	list := api.TokenList{Tokens: []api.Token{}}
	for _, token := range tokens {
		list.Tokens = append(list.Tokens, describeToken(token))
	}
	return httpapi.ReplyWith(list, err)
}

func (s *Service) deleteToken(ctx context.Context, caller httpapi.Caller, in *httpapi.IDPath) (*struct{}, error) {
	tokens, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) ([]*wire.TokenRecord, error) {
		return state.Accounts.Tokens(caller.Tenant), nil
	})
	if err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(tokens, func(token *wire.TokenRecord) bool { return token.Id == in.ID }) {
		return nil, ledger.ErrNoToken
	}
	return nil, s.cfg.Ledger.Update(ctx, caller.Call, func(state *rules.State, t *rules.Tx) error {
		state.Accounts.DeleteToken(t, caller.Tenant, in.ID)
		return nil
	})
}
