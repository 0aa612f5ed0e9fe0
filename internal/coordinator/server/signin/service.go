// Package signin lets people sign in with their institution's account, by OpenID Connect.
//
// A sign-in is the code flow with PKCE, and ends in an ordinary named token that expires:
//
//  1. Anyone asks for an attempt at a tenant's provider (attempt.go). It is sealed with the cluster's secret, and only
//     the tab or the command that has asked keeps it. So no coordinator remembers anything, and there is no cookie.
//  2. The provider sends the browser back to a page that is this tenant's alone.
//  3. The tab posts that page's URL with the attempt, to any coordinator. That one asks the provider who it is (provider.go).
//
// Every provider is a stranger to the other tenants, and may be hostile. The attempt names the tenant, and only that
// tenant's provider is asked and believed. An answer that arrives at another tenant's page is refused before its code
// goes anywhere, or a provider could pass a person on to another provider and collect the code from there.
package signin

import (
	"net/http"

	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

// Config is all that a Service needs.
type Config struct {
	Ledger   *ledger.Ledger
	Dialer   *fetch.Dialer // to providers. It refuses the addresses that it refuses to webhooks
	Secret   string        // the cluster's, which seals attempts
	Limiters *httpapi.Limiters
	Tokens   httpapi.Authenticator // for all calls but the end of a sign-in
}

// A Service keeps no state, and is safe for concurrent use. It is also the router's Authenticator.
type Service struct{ cfg Config }

// New returns a Service.
func New(cfg Config) *Service { return &Service{cfg} }

// AddRoutes has a router serve this package's part of the API.
func (s *Service) AddRoutes(r *httpapi.Router) {
	const path = "/v1/tenants/{name}/sign-in"
	httpapi.Add(r, httpapi.Route{ID: "set-sign-in", Method: http.MethodPut, Path: path, Access: httpapi.Admin,
		Summary: "Let a tenant's people sign in at its OpenID Connect provider. It ends the tokens of earlier sign-ins",
		Details: "A token that expires may not."}, s.set)
	httpapi.Add(r, httpapi.Route{ID: "get-sign-in", Method: http.MethodGet, Path: path, Access: httpapi.Admin,
		Summary: "Show a tenant's provider, without the client's secret"}, s.get)
	httpapi.Add(r, httpapi.Route{ID: "delete-sign-in", Method: http.MethodDelete, Path: path, Access: httpapi.Admin,
		Summary: "End a tenant's single sign-on, and the tokens of its sign-ins",
		Details: "A token that expires may not."}, s.remove)
	httpapi.Add(r, httpapi.Route{ID: "begin-sign-in", Method: http.MethodGet, Path: path + "/attempt", Access: httpapi.Anyone,
		Summary: "Begin to sign in at a tenant's provider"}, s.begin)
	httpapi.Add(r, httpapi.Route{ID: "finish-sign-in", Method: http.MethodPost, Path: "/v1/sign-in", Access: httpapi.Anyone, Status: http.StatusCreated,
		Accepts: httpapi.ProviderAnswer, Key: httpapi.NotKept,
		Summary: "Trade a provider's answer for a token that expires",
		Details: "An answer works once, whatever the Idempotency-Key."}, s.finish)
	httpapi.Add(r, httpapi.Route{ID: "sign-out", Method: http.MethodPost, Path: "/v1/sign-out", Access: httpapi.Reader, Key: httpapi.NotKept,
		Summary: "End the caller's own token, which a sign-in has given, and the links that it has made",
		Details: "A repeat gets 401. Any other token gets 422, and stays."}, s.signOut)
}

// TenantPath names a tenant, and has the address at which the coordinator was called.
type TenantPath struct {
	Name string `path:"name"`
	httpapi.Address
}
