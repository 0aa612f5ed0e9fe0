// Package accounting serves what tenants have used, and the audit trail. Both go by a tenant's name, and outlast the tenant.
package accounting

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"reflect"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
)

// Config is all that a Service needs.
type Config struct {
	Ledger   *ledger.Ledger
	Store    store.Store
	Limiters *httpapi.Limiters
}

// A Service keeps no state, and is safe for concurrent use.
type Service struct{ cfg Config }

// New returns a Service.
func New(cfg Config) *Service { return &Service{cfg} }

// AddRoutes has a router serve this package's part of the API.
func (s *Service) AddRoutes(r *httpapi.Router) {
	usage := map[string]*huma.MediaType{"application/json": {Schema: r.Schema(reflect.TypeFor[api.UsageList]())}, "text/csv": {}}
	httpapi.Add(r, httpapi.Route{ID: "get-usage", Method: http.MethodGet, Path: "/v1/usage", Access: httpapi.Reader,
		Replies: map[string]*huma.Response{"200": {Description: "OK", Content: usage}},
		Summary: "List what was used in each month, oldest first"}, s.getUsage)
	httpapi.Add(r, httpapi.Route{ID: "get-audit", Method: http.MethodGet, Path: "/v1/audit", Access: httpapi.Admin,
		Summary: "List who has changed what, newest first"}, s.getAudit)
}

// awaitStore returns once no restore of the ledger can take back anything that has been read from it.
// The router waits only for users' changes, and usage also shows commits.
func (s *Service) awaitStore(ctx context.Context) error {
	err := s.cfg.Ledger.Confirm(ctx, ledger.ReadOnly())
	if errors.Is(err, ledger.ErrUnconfirmed) {
		return fmt.Errorf("%w: the store lacks the latest changes, so the answer would not be final", httpapi.ErrUnavailable)
	}
	return err
}
