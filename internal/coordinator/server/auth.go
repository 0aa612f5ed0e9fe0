package server

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Caller is whoever made a request.
type Caller struct {
	Tenant   string
	Operator bool     // sees every crawl, and has no tenant limits
	Role     api.Role // of its token; without one it may do nothing that a handler checks
	Name     string   // of its token
	// Key, unless it is empty, names the change that is asked for, which is then made only once. See route.notesKey.
	Key string

	token     *wire.TokenRecord // its own, or the one that made its link; nil for the operator's
	byLink    bool              // it has a download link or a read token, and not the token itself
	readsOnly bool              // it has a read token
}

// sees reports whether the caller may see what belongs to a tenant.
func (c Caller) sees(tenant string) bool { return c.Operator || c.Tenant == tenant }

// listsFor returns the tenant to which a list is confined. The operator may ask for any, or for all with "".
func (c Caller) listsFor(asked string) string {
	if c.Operator {
		return asked
	}
	return c.Tenant
}

// recheckEvery is how long a download or an upload can outlast its token.
const recheckEvery = 2 * time.Second

// authorize returns who made a request, if they may use its route.
func (s *Server) authorize(r *http.Request, rt route) (Caller, error) {
	caller, err := s.identify(r, rt, time.Now())
	if err != nil {
		return Caller{}, err
	}
	connOf(r).belongsTo(caller)
	return caller, caller.mustBe(rt.access, "do this")
}

func (s *Server) identify(r *http.Request, rt route, now time.Time) (Caller, error) {
	if rt.download {
		if signature := r.URL.Query().Get("signature"); signature != "" {
			return s.checkSignature(r.Context(), signature, r.URL.Path, now)
		}
	}
	token := tokenOf(r, rt)
	if rt.readToken && strings.HasPrefix(token, readTokenPrefix) {
		return s.checkReadToken(r.Context(), token, r.PathValue("id"))
	}
	return s.authenticate(r, token)
}

// cutOnRecall ends a long call if its token or link is recalled, until stop is called. A link may expire meanwhile.
// A download also ends if this coordinator cannot tell. An upload goes on, since its transaction will find out.
func (s *Server) cutOnRecall(r *http.Request, rt route, arrived time.Time) (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	r = r.Clone(ctx) // handlers change their headers
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for wait.Sleep(ctx, recheckEvery) {
			_, err := s.identify(r, rt, arrived)
			if err = cmp.Or(err, s.checkContact()); errors.Is(err, errUnauthorized) || err != nil && ctx.Err() == nil && !rt.changes() {
				connOf(r).cut()
				return
			}
		}
	})
	return func() { cancel(); watcher.Wait() }
}

// tokenOf takes a password on few routes, none of which changes anything: a browser
// remembers one, and sends it along with requests that other sites forge.
func tokenOf(r *http.Request, rt route) string {
	if _, password, ok := r.BasicAuth(); ok && rt.basic {
		return password
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") || rt.basic && strings.EqualFold(scheme, "Token") {
		return strings.TrimSpace(token)
	}
	return ""
}

func (s *Server) authenticate(r *http.Request, token string) (Caller, error) {
	if token == "" {
		return Caller{}, fmt.Errorf("%w: send the header \"Authorization: Bearer TOKEN\"", errUnauthorized)
	}
	ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
	defer cancel()
	// Comparing digests hides the secret's length as well as its bytes.
	given, want := sha256.Sum256([]byte(token)), sha256.Sum256([]byte(cmp.Or(s.cfg.OperatorToken, s.cfg.Secret)))
	if hmac.Equal(given[:], want[:]) {
		return s.operatorAs(ctx, r.Header.Get(api.TenantHeader))
	}
	found, err := s.cfg.Ledger.Authenticate(ctx, token)
	if errors.Is(err, ledger.ErrNoToken) {
		return Caller{}, errUnauthorized
	} else if err != nil {
		return Caller{}, err
	}
	caller := Caller{Tenant: found.Tenant, Role: api.Role(found.Role), Name: found.Name, token: found}
	if found.Id == "" {
		caller.Role = api.Admin
	}
	if r.Header.Get(api.TenantHeader) != "" {
		err = caller.mustBe(operator, "act for a tenant")
	}
	return caller, err
}

// operatorAs makes the operator an admin of the tenant that a header names, if it names one.
func (s *Server) operatorAs(ctx context.Context, header string) (Caller, error) {
	caller := Caller{Tenant: api.OperatorTenant, Operator: true, Role: api.Admin, Name: api.OperatorTenant}
	name, err := url.PathUnescape(header)
	if err != nil {
		return Caller{}, invalid("header."+api.TenantHeader, "percent-encode the name")
	}
	if name != "" && name != api.OperatorTenant {
		caller.Tenant, caller.Operator = name, false
		_, err = s.cfg.Ledger.Tenant(ctx, name)
	}
	return caller, err
}

// operatorOnly guards the handlers that lie outside the OpenAPI document.
func (s *Server) operatorOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := s.authorize(r, route{access: operator}); err != nil {
			writeProblem(w, s.problemFor(r.Pattern, err))
			return
		}
		next.ServeHTTP(w, r)
	})
}
