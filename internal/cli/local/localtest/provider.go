package localtest

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/oauth2-proxy/mockoidc"

	"github.com/harborlight/fairshare/internal/api"
)

// Providers serves OpenID Connect providers, with oauth2-proxy's code, each at a host under .localhost.
type Providers struct {
	server *httptest.Server
	mu     sync.Mutex // They serve one request at a time.
	byHost map[string]*Provider
}

// A Provider signs in whoever a test has named last.
type Provider struct {
	*mockoidc.MockOIDC
	all    *Providers
	routes map[string]http.HandlerFunc
}

// StartProviders also returns the --connect-to rule that leads to them.
func StartProviders(t testing.TB) (_ *Providers, connectTo string) {
	all := &Providers{byHost: map[string]*Provider{}}
	all.server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		all.mu.Lock()
		defer all.mu.Unlock()
		if p := all.byHost[r.Host]; p != nil && p.routes[r.URL.Path] != nil {
			p.routes[r.URL.Path](w, r)
		} else {
			http.NotFound(w, r)
		}
	}))
	t.Cleanup(all.server.Close)
	return all, "*.localhost=" + all.server.Listener.Addr().String()
}

// Add returns a provider with a client and a key of its own.
func (all *Providers) Add(t testing.TB, name string) *Provider {
	t.Helper()
	keys, err := mockoidc.RandomKeypair(2048)
	if err != nil {
		t.Fatal(err)
	}
	m, err := mockoidc.NewServer(keys.PrivateKey)
	if err != nil {
		t.Fatal(err)
	}
	m.Server = &http.Server{Addr: strings.Replace(all.server.Listener.Addr().String(), "127.0.0.1", name+".localhost", 1)} // only for its address
	p := &Provider{m, all, map[string]http.HandlerFunc{
		mockoidc.DiscoveryEndpoint: m.Discovery, mockoidc.AuthorizationEndpoint: m.Authorize,
		mockoidc.TokenEndpoint: m.Token, mockoidc.UserinfoEndpoint: m.Userinfo, mockoidc.JWKSEndpoint: m.JWKS,
	}}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.byHost[m.Server.Addr] = p
	return p
}

// Handle replaces what the provider serves at a path.
func (p *Provider) Handle(path string, handler http.HandlerFunc) {
	p.all.mu.Lock()
	defer p.all.mu.Unlock()
	p.routes[path] = handler
}

// Request makes the provider's groups students, staff and heads readers, curators and admins.
func (p *Provider) Request() api.SignInRequest {
	return api.SignInRequest{
		Issuer: p.Issuer(), ClientID: p.ClientID, ClientSecret: p.ClientSecret,
		Roles: map[string]api.Role{"students": api.Reader, "staff": api.Curator, "heads": api.Admin},
	}
}

// Expect says who signs in next.
func (p *Provider) Expect(name string, groups ...string) {
	p.QueueUser(&mockoidc.MockUser{Subject: "id-" + name, Email: name + "@example.org", EmailVerified: true, Groups: groups})
}

// Answer opens a provider's URL as a browser would, and returns the URL to which the provider sends that on.
func (all *Providers) Answer(t testing.TB, url string) string {
	t.Helper()
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, all.server.Listener.Addr().String())
	}}
	reply, err := transport.RoundTrip(httptest.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusFound {
		t.Fatalf("the provider answers %s with %s", url, reply.Status)
	}
	return reply.Header.Get("Location")
}

// describeProvider serves a discovery document, for tests in which nobody signs in.
func describeProvider(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	fmt.Fprintf(w, `{"issuer": "http://%[1]s", "authorization_endpoint": "http://%[1]s/in", "token_endpoint": "http://%[1]s/token", "jwks_uri": "http://%[1]s/keys"}`, r.Host)
}
