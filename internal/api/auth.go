package api

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// access is who may call a route. The zero value is the usual case.
type access int

const (
	tenants access = iota // and the operator
	operator
	anyone
)

// linkLife is short because a download link is a URL, which histories and
// proxies keep.
const linkLife = 15 * time.Minute

// authorize returns who made a request, if they may use its route.
func (s *server) authorize(r *http.Request, rt route) (Caller, error) {
	if rt.download {
		if signature := r.URL.Query().Get("signature"); signature != "" {
			return s.checkSignature(r.Context(), signature, r.PathValue("id"), time.Now())
		}
	}
	caller, err := s.authenticate(r, tokenOf(r, rt))
	if err == nil && rt.access == operator && !caller.Operator {
		return Caller{}, errForbidden
	}
	return caller, err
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

func (s *server) authenticate(r *http.Request, token string) (Caller, error) {
	if token == "" {
		return Caller{}, fmt.Errorf("%w: send the header \"Authorization: Bearer TOKEN\"", ErrUnauthorized)
	}
	// Comparing digests hides the secret's length as well as its bytes.
	if given, want := sha256.Sum256([]byte(token)), sha256.Sum256([]byte(s.secret)); hmac.Equal(given[:], want[:]) {
		return Caller{Tenant: OperatorTenant, Operator: true}, nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), backendTimeout)
	defer cancel()
	tenant, err := s.backend.Authenticate(ctx, token)
	return Caller{Tenant: tenant}, err
}

// operatorOnly guards the handlers that lie outside the OpenAPI document.
func (s *server) operatorOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, err := s.authorize(r, route{access: operator}); err != nil {
			writeProblem(w, s.problemFor(r.Pattern, err))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// signLink returns a proof that its bearer may download one crawl until a
// time. A browser cannot add a header to a download that it streams to disk, and
// a cookie would open every other call to forgery. Nothing is stored, so
// any coordinator honours it. It covers the tenant's token, so replacing or
// revoking that recalls the tenant's links.
func (s *server) signLink(ctx context.Context, tenant, crawlID string, expiry time.Time) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	owner, err := s.backend.Tenant(ctx, tenant)
	if err != nil && !errors.Is(err, ErrNotFound) { // the operator is no tenant
		return "", err
	}
	claim := base64.RawURLEncoding.EncodeToString([]byte(tenant)) + "." + strconv.FormatInt(expiry.Unix(), 10)
	mac := hmac.New(sha256.New, []byte(s.secret))
	fmt.Fprintf(mac, "download link\x00%s\x00%x\x00%s", claim, owner.TokenDigest, crawlID)
	return claim + "." + base64.RawURLEncoding.EncodeToString(mac.Sum(nil)), nil
}

func (s *server) checkSignature(ctx context.Context, signature, crawlID string, now time.Time) (Caller, error) {
	// Parts that do not parse yield a different signature below.
	name, rest, _ := strings.Cut(signature, ".")
	seconds, _, _ := strings.Cut(rest, ".")
	tenant, _ := base64.RawURLEncoding.DecodeString(name)
	unix, _ := strconv.ParseInt(seconds, 10, 64)
	expiry := time.Unix(unix, 0)
	genuine, err := s.signLink(ctx, string(tenant), crawlID, expiry)
	if err != nil {
		return Caller{}, err
	}
	if !hmac.Equal([]byte(signature), []byte(genuine)) || !now.Before(expiry) {
		return Caller{}, fmt.Errorf("%w: this download link is wrong or has expired; ask for another", ErrUnauthorized)
	}
	return Caller{Tenant: string(tenant)}, nil
}
