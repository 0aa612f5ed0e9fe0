package httpapi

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
	// Key, unless it is empty, names the change that is asked for, which is then made only once. See route.NotesKey.
	Key string

	Token     *wire.TokenRecord // its own, or the one that made its link; nil for the operator's
	ByLink    bool              // it has a download link or a read token, and not the token itself
	ReadsOnly bool              // it has a read token
}

// Sees reports whether the caller may see what belongs to a tenant.
func (c Caller) Sees(tenant string) bool { return c.Operator || c.Tenant == tenant }

// ListsFor returns the tenant to which a list is confined. The operator may ask for any, or for all with "".
func (c Caller) ListsFor(asked string) string {
	if c.Operator {
		return asked
	}
	return c.Tenant
}

// recheckEvery is how long a download or an upload can outlast its token.
const recheckEvery = 2 * time.Second

// authorize returns who made a request, if they may use its route.
func (router *Router) authorize(r *http.Request, rt Route) (Caller, error) {
	caller, err := router.identify(r, rt, time.Now())
	if err != nil {
		return Caller{}, err
	}
	connOf(r).belongsTo(caller)
	return caller, caller.MustBe(rt.Access, "do this")
}

func (router *Router) identify(r *http.Request, rt Route, now time.Time) (Caller, error) {
	if rt.Download {
		if signature := r.URL.Query().Get("signature"); signature != "" {
			return router.cfg.Links.checkSignature(r.Context(), signature, r.URL.Path, now)
		}
	}
	token := tokenOf(r, rt)
	if rt.ReadToken && strings.HasPrefix(token, ReadTokenPrefix) {
		return router.cfg.Links.checkReadToken(r.Context(), token, r.PathValue("id"))
	}
	return router.authenticate(r, token)
}

// cutOnRecall ends a long call if its token or link is recalled, until stop is called. A link may expire meanwhile.
// A download also ends if this coordinator cannot tell. An upload goes on, since its transaction will find out.
func (router *Router) cutOnRecall(r *http.Request, rt Route, arrived time.Time) (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	r = r.Clone(ctx) // handlers change their headers
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for wait.Sleep(ctx, recheckEvery) {
			_, err := router.identify(r, rt, arrived)
			if err = cmp.Or(err, router.checkContact()); errors.Is(err, ErrUnauthorized) || err != nil && ctx.Err() == nil && !rt.changes() {
				connOf(r).cut()
				return
			}
		}
	})
	return func() { cancel(); watcher.Wait() }
}

// tokenOf takes a password on few routes, none of which changes anything: a browser
// remembers one, and sends it along with requests that other sites forge.
func tokenOf(r *http.Request, rt Route) string {
	if _, password, ok := r.BasicAuth(); ok && rt.Basic {
		return password
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") || rt.Basic && strings.EqualFold(scheme, "Token") {
		return strings.TrimSpace(token)
	}
	return ""
}

func (router *Router) authenticate(r *http.Request, token string) (Caller, error) {
	if token == "" {
		return Caller{}, fmt.Errorf("%w: send the header \"Authorization: Bearer TOKEN\"", ErrUnauthorized)
	}
	ctx, cancel := context.WithTimeout(r.Context(), CallTimeout)
	defer cancel()
	// Comparing digests hides the secret's length as well as its bytes.
	given, want := sha256.Sum256([]byte(token)), sha256.Sum256([]byte(cmp.Or(router.cfg.OperatorToken, router.cfg.Secret)))
	if hmac.Equal(given[:], want[:]) {
		return router.operatorAs(ctx, r.Header.Get(api.TenantHeader))
	}
	found, err := router.cfg.Ledger.Authenticate(ctx, token)
	if errors.Is(err, ledger.ErrNoToken) {
		return Caller{}, ErrUnauthorized
	} else if err != nil {
		return Caller{}, err
	}
	caller := Caller{Tenant: found.Tenant, Role: api.Role(found.Role), Name: found.Name, Token: found}
	if found.Id == "" {
		caller.Role = api.Admin
	}
	if r.Header.Get(api.TenantHeader) != "" {
		err = caller.MustBe(Operator, "act for a tenant")
	}
	return caller, err
}

// operatorAs makes the operator an admin of the tenant that a header names, if it names one.
func (router *Router) operatorAs(ctx context.Context, header string) (Caller, error) {
	caller := Caller{Tenant: api.OperatorTenant, Operator: true, Role: api.Admin, Name: api.OperatorTenant}
	name, err := url.PathUnescape(header)
	if err != nil {
		return Caller{}, Invalid("header."+api.TenantHeader, "percent-encode the name")
	}
	if name != "" && name != api.OperatorTenant {
		caller.Tenant, caller.Operator = name, false
		_, err = router.cfg.Ledger.Tenant(ctx, name)
	}
	return caller, err
}

// HandleForOperator serves a path that lies outside the OpenAPI document, to the operator alone.
func (router *Router) HandleForOperator(pattern string, next http.Handler) {
	router.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if _, err := router.authorize(r, Route{Access: Operator}); err != nil {
			WriteProblem(w, router.cfg.Problems.For(r.Pattern, err))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// Identity tells a caller's token from all others, which its name does not.
func (c Caller) Identity() string {
	if c.Token == nil {
		return "operator"
	}
	return "token " + c.Token.Id
}

// Asking makes a change's content part of its key, so that a key which is used again by mistake loses no change.
func (c Caller) Asking(content string) Caller {
	if c.Key != "" {
		c.Key += "\x00" + content
	}
	return c
}

func ExpiryOf(token *wire.TokenRecord) *time.Time {
	if token.GetExpiresUnixMs() == 0 {
		return nil
	}
	return new(time.UnixMilli(token.ExpiresUnixMs).UTC())
}
