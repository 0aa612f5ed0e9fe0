package server

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// A Caller is whoever made a request.
type Caller struct {
	Tenant   string
	Operator bool     // sees every crawl, and has no tenant limits
	Role     api.Role // of its token; without one it may do nothing that a handler checks
	Name     string   // of its token
	// Key, unless it is empty, names the change to a crawl that is asked for. The change is then made only once.
	Key string

	byLink    bool // it has a download link or a read token, and not the tenant's token
	readsOnly bool // it has a read token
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

// linkLife is short because a download link is a URL, which histories and
// proxies keep.
const linkLife = 15 * time.Minute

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
func (s *Server) cutOnRecall(r *http.Request, rt route, arrived time.Time) (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	r = r.Clone(ctx) // handlers change their headers
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for wait.Sleep(ctx, recheckEvery) {
			if _, err := s.identify(r, rt, arrived); errors.Is(err, errUnauthorized) {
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
	// Comparing digests hides the secret's length as well as its bytes.
	given, want := sha256.Sum256([]byte(token)), sha256.Sum256([]byte(cmp.Or(s.cfg.OperatorToken, s.cfg.Secret)))
	if hmac.Equal(given[:], want[:]) {
		return Caller{Tenant: api.OperatorTenant, Operator: true, Role: api.Admin, Name: api.OperatorTenant}, nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), callTimeout)
	defer cancel()
	tenant, err := s.cfg.Ledger.Authenticate(ctx, token)
	if errors.Is(err, ledger.ErrNotFound) {
		return Caller{}, errUnauthorized
	}
	return Caller{Tenant: tenant, Role: api.Admin, Name: tenant}, err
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

// signLink returns a proof that its bearer may download one path until a
// time. A browser cannot add a header to a download that it streams to disk, and
// a cookie would open every other call to forgery. Nothing is stored, so
// any coordinator honours it. It covers the tenant's token, so replacing or
// revoking that recalls the tenant's links.
func (s *Server) signLink(ctx context.Context, tenant, path string, expiry time.Time) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	owner, err := s.cfg.Ledger.Tenant(ctx, tenant)
	if err != nil && !errors.Is(err, ledger.ErrNotFound) { // the operator is no tenant
		return "", err
	}
	claim := base64.RawURLEncoding.EncodeToString([]byte(tenant)) + "." + strconv.FormatInt(expiry.Unix(), 10)
	mac := s.mac("download link", claim, hex.EncodeToString(owner.Record.GetTokenSha256()), path)
	return claim + "." + base64.RawURLEncoding.EncodeToString(mac), nil
}

// mac proves that a coordinator has put these parts together. The first names their purpose.
func (s *Server) mac(parts ...string) []byte {
	mac := hmac.New(sha256.New, []byte(s.cfg.Secret))
	mac.Write([]byte(strings.Join(parts, "\x00")))
	return mac.Sum(nil)
}

func (s *Server) checkSignature(ctx context.Context, signature, path string, now time.Time) (Caller, error) {
	tenant, expiry := claimOf(signature)
	genuine, err := s.signLink(ctx, tenant, path, expiry)
	if err != nil {
		return Caller{}, err
	}
	if !hmac.Equal([]byte(signature), []byte(genuine)) || !now.Before(expiry) {
		return Caller{}, fmt.Errorf("%w: this download link is wrong or has expired; ask for another", errUnauthorized)
	}
	return Caller{Tenant: tenant, Role: api.Reader, byLink: true}, nil
}

// claimOf reads a signature without checking it. Parts that do not parse yield a claim with another signature.
func claimOf(signature string) (tenant string, expiry time.Time) {
	name, rest, _ := strings.Cut(signature, ".")
	seconds, _, _ := strings.Cut(rest, ".")
	decoded, _ := base64.RawURLEncoding.DecodeString(name)
	unix, _ := strconv.ParseInt(seconds, 10, 64)
	return string(decoded), time.Unix(unix, 0)
}
