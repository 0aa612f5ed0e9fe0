package signin

// This file sets, shows and removes a tenant's provider.

import (
	"cmp"
	"context"
	"regexp"
	"slices"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	defaultTokenHours = 12
	maxGroupBytes     = 500
)

// rolesByRank has the lowest first.
func rolesByRank() []api.Role { return []api.Role{api.Reader, api.Curator, api.Admin} }

// isWord matches what OAuth allows as a scope, and as the code of an error.
var isWord = regexp.MustCompile(`^[!#-\[\]-~]{1,200}$`).MatchString

// checkMayChange keeps out a token that expires, since a provider of its holder's own would outlast it.
func checkMayChange(caller httpapi.Caller, tenant string) error {
	if !caller.Sees(tenant) {
		return rules.ErrNoSignIn
	} else if httpapi.ExpiryOf(caller.Token) != nil {
		return caller.MustBe(httpapi.Operator, "change single sign-on, or else an admin whose token never expires")
	}
	return nil
}

type setInput struct {
	TenantPath
	Body api.SignInRequest
}

func (s *Service) set(ctx context.Context, caller httpapi.Caller, in *setInput) (*httpapi.Reply[api.SignIn], error) {
	if err := checkMayChange(caller, in.Name); err != nil {
		return nil, err
	} else if caller.Call.IsRepeat() { // The provider may be away by now.
		return s.get(ctx, caller, &in.TenantPath)
	}
	r := in.Body
	signIn := &wire.SignIn{
		Issuer: r.Issuer, ClientId: r.ClientID, Roles: map[string]string{}, GroupsClaim: cmp.Or(r.GroupsClaim, "groups"),
		TokenHours: int64(cmp.Or(r.TokenHours, defaultTokenHours)), ByOperator: caller.Token == nil,
	}
	for group, role := range r.Roles {
		if group == "" || len(group) > maxGroupBytes {
			return nil, httpapi.Invalid("body.roles", "a group's name has 1 to %d bytes", maxGroupBytes)
		} else if !slices.Contains(rolesByRank(), role) {
			return nil, httpapi.Invalid("body.roles", "the role of %.100q must be reader, curator or admin, and not %.100q", group, role)
		}
		signIn.Roles[group] = string(role)
	}
	if i := slices.IndexFunc(r.Scopes, func(scope string) bool { return !isWord(scope) }); i >= 0 {
		return nil, httpapi.Invalid("body.scopes", "%.100q is not one word", r.Scopes[i])
	}
	if err := s.discover(ctx, signIn); err != nil {
		return nil, httpapi.Invalid("body.issuer", "%v", err)
	}
	if r.Scopes != nil {
		signIn.Scopes = slices.DeleteFunc(slices.Clone(r.Scopes), func(scope string) bool { return scope == openID })
	}
	if err := s.cfg.Ledger.SetSignIn(ctx, caller.Call, in.Name, signIn, r.ClientSecret); err != nil {
		return nil, err
	}
	return s.get(ctx, caller, &in.TenantPath)
}

func (s *Service) get(ctx context.Context, caller httpapi.Caller, in *TenantPath) (*httpapi.Reply[api.SignIn], error) {
	if !caller.Sees(in.Name) {
		return nil, rules.ErrNoSignIn
	}
	signIn, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (*wire.SignIn, error) { return state.Accounts.SignIn(in.Name) })
	if err != nil {
		return nil, err
	}
	shown := api.SignIn{
		Issuer: signIn.Issuer, ClientID: signIn.ClientId, HasClientSecret: signIn.ClientSecret != "", Roles: map[string]api.Role{},
		GroupsClaim: signIn.GroupsClaim, Scopes: httpapi.OrEmpty(signIn.Scopes), TokenHours: int(signIn.TokenHours), RedirectURI: in.page(),
	}
	for group, role := range signIn.Roles {
		shown.Roles[group] = api.Role(role)
	}
	return httpapi.ReplyWith(shown, nil)
}

func (s *Service) remove(ctx context.Context, caller httpapi.Caller, in *TenantPath) (*struct{}, error) {
	if err := checkMayChange(caller, in.Name); err != nil {
		return nil, err
	}
	return nil, s.cfg.Ledger.Update(ctx, caller.Call, func(state *rules.State, t *rules.Tx) error { return state.Accounts.SetSignIn(t, in.Name, nil) })
}
