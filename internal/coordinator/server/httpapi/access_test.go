package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/ledger"
)

func TestAnActionNeedsBothItsRoleAndItsTenant(t *testing.T) {
	for _, c := range []struct {
		caller Caller
		least  Access
		want   int // zero: allowed
	}{
		{Caller{Tenant: "library", Role: api.Curator}, Curator, 0},
		{Caller{Tenant: "library", Role: api.Admin}, Reader, 0},
		{Caller{Tenant: "library", Role: api.Curator}, Admin, 403},
		{Caller{Tenant: "library", Role: api.Admin}, Operator, 403},
		{Caller{Tenant: "library", Role: "unknown"}, Reader, 403},
		{Caller{Tenant: "museum", Role: api.Admin}, Reader, 404},
		{Caller{Tenant: "museum", Role: api.Reader}, Admin, 403},
		{Caller{Role: api.Admin}, Reader, 404},
		{Caller{Tenant: api.OperatorTenant, Operator: true}, Operator, 0},
	} {
		got := 0
		if err := Authorize(c.caller, Action{c.least, "do this"}, "library"); err != nil {
			got = Status(err)
		}
		if got != c.want {
			t.Errorf("%+v gets %d for what a library's %v may do, want %d", c.caller, got, c.least, c.want)
		}
	}
}

// roleFromHeader stands for another way to sign in.
type roleFromHeader struct{}

func (roleFromHeader) Authenticate(r *http.Request, _ ledger.Consistency, _ Proofs, _ time.Time) (Caller, error) {
	role := r.Header.Get("Role")
	if role == "" {
		return Caller{}, ErrUnauthorized
	}
	return Caller{Tenant: "library", Role: api.Role(role), Operator: role == "operator"}, nil
}

func TestCallersOfAnyAuthenticatorAreAuthorizedAlike(t *testing.T) {
	router := NewRouter(Config{Authenticator: roleFromHeader{}}, http.NewServeMux(), prometheus.NewRegistry())
	router.HandleForOperator("GET /secret", http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for role, want := range map[string]int{"": 401, "admin": 403, "operator": 200} {
		r, w := httptest.NewRequest(http.MethodGet, "/secret", nil), httptest.NewRecorder()
		r.Header.Set("Role", role)
		if router.ServeHTTP(w, r); w.Code != want {
			t.Errorf("the role %q gets %d, want %d", role, w.Code, want)
		}
	}
}

func TestARouteMustSayWhoMayCallIt(t *testing.T) {
	for name, c := range map[string]struct {
		route  Route
		panics bool
	}{
		"access":    {Route{Access: Reader}, false},
		"no access": {Route{}, true},
	} {
		t.Run(name, func(t *testing.T) {
			defer func() {
				if p := recover(); (p != nil) != c.panics {
					t.Errorf("the panic is %v", p)
				}
			}()
			c.route.ID, c.route.Method, c.route.Path = "get-a", http.MethodGet, "/v1/a"
			Add(NewRouter(Config{}, http.NewServeMux(), prometheus.NewRegistry()), c.route,
				func(context.Context, Caller, *struct{}) (*struct{}, error) { return nil, nil })
		})
	}
}
