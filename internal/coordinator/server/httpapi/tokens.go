package httpapi

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// Tokens is the Authenticator for the cluster's own tokens, and for the links that their holders make.
// It asks the ledger at each call, so a token that is deleted opens nothing from then on.
type Tokens struct {
	Ledger        *ledger.Ledger
	Links         Links
	OperatorToken string
}

// Authenticate implements Authenticator.
func (t Tokens) Authenticate(r *http.Request, consistency ledger.Consistency, accepts Proofs, arrived time.Time) (Caller, error) {
	if accepts.has(SignedLink) {
		if signature := r.URL.Query().Get("signature"); signature != "" {
			return t.Links.checkSignature(r.Context(), consistency, signature, r.URL.Path, arrived)
		}
	}
	token := tokenOf(r, accepts)
	if accepts.has(ReadToken) && strings.HasPrefix(token, ReadTokenPrefix) {
		return t.Links.checkReadToken(r.Context(), consistency, token, r.PathValue("id"))
	}
	return t.callerOf(r, consistency, token)
}

// tokenOf takes a password on few routes, none of which changes anything: a browser
// remembers one, and sends it along with requests that other sites forge.
func tokenOf(r *http.Request, accepts Proofs) string {
	if _, password, ok := r.BasicAuth(); ok && accepts.has(Password) {
		return password
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if strings.EqualFold(scheme, "Bearer") || accepts.has(Password) && strings.EqualFold(scheme, "Token") {
		return strings.TrimSpace(token)
	}
	return ""
}

func (t Tokens) callerOf(r *http.Request, consistency ledger.Consistency, token string) (Caller, error) {
	if token == "" {
		return Caller{}, fmt.Errorf("%w: send the header \"Authorization: Bearer TOKEN\"", ErrUnauthorized)
	}
	ctx, cancel := context.WithTimeout(r.Context(), CallTimeout)
	defer cancel()
	// Comparing digests hides the secret's length as well as its bytes.
	given, want := sha256.Sum256([]byte(token)), sha256.Sum256([]byte(t.OperatorToken))
	if hmac.Equal(given[:], want[:]) {
		return t.operatorAs(ctx, r.Header.Get(api.TenantHeader))
	}
	found, err := t.Ledger.Authenticate(ctx, consistency, token)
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
func (t Tokens) operatorAs(ctx context.Context, header string) (Caller, error) {
	caller := Caller{Tenant: api.OperatorTenant, Operator: true, Role: api.Admin, Name: api.OperatorTenant}
	name, err := url.PathUnescape(header)
	if err != nil {
		return Caller{}, Invalid("header."+api.TenantHeader, "percent-encode the name")
	}
	if name != "" && name != api.OperatorTenant {
		caller.Tenant, caller.Operator = name, false
		_, err = ledger.Read(ctx, t.Ledger, caller.Consistency, func(s *rules.State) (ledger.Tenant, error) { return s.Accounts.Tenant(name) })
	}
	return caller, err
}
