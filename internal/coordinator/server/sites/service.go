// Package sites serves the calls about a collection's sites: one by one (sites.go), and as a table (table.go).
package sites

import (
	"context"
	"net/http"
	"reflect"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/coordinator/server/owned"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

// Config is all that a Service needs.
type Config struct {
	Ledger *ledger.Ledger
	Poller *wait.Poller

	Owned      owned.Finder
	AdminRules httpapi.AdminRules
	Limiters   *httpapi.Limiters
	Crawls     Crawls
}

// Crawls is needed because a site has a crawl's settings, and makes crawls.
type Crawls interface {
	CheckScope(include, exclude []string) error
	RunNow(ctx context.Context, caller httpapi.Caller, tenant, schedule string) (*httpapi.Created[api.Crawl], error)
	RunOfKey(ctx context.Context, caller httpapi.Caller, schedule string) (*httpapi.Created[api.Crawl], error)
}

// A Service looks after sites. Only an admin can change or crawl those of a published collection.
//
// A Service keeps no state, and is safe for concurrent use.
type Service struct{ cfg Config }

// New returns a Service.
func New(cfg Config) *Service { return &Service{cfg} }

// AddRoutes has a router serve this package's part of the API.
func (s *Service) AddRoutes(r *httpapi.Router) {
	const all, one = "/v1/collections/{name}/sites", "/v1/collections/{name}/sites/{site}"
	table := &huma.MediaType{Schema: &huma.Schema{Type: huma.TypeString, Description: "A table with a row for each site, under a row with the columns' names."}}
	page := &huma.MediaType{Schema: r.Schema(reflect.TypeFor[api.SitePage]())}
	httpapi.Add(r, httpapi.Route{ID: "list-sites", Access: httpapi.Reader, Method: http.MethodGet, Path: all,
		Replies: map[string]*huma.Response{"200": {Description: "OK", Content: map[string]*huma.MediaType{"application/json": page, "text/csv": table}}},
		Summary: "List a collection's sites, or export them as a table"}, s.listSites)
	httpapi.Add(r, httpapi.Route{ID: "import-sites", Access: httpapi.Curator, Method: http.MethodPut, Path: all, Key: httpapi.KeptByHandler,
		Upload:  &huma.RequestBody{Content: map[string]*huma.MediaType{"text/csv": table}},
		Summary: "Make a collection's sites those of a table, or see what that would change",
		Details: "Only an admin's table can remove sites. A table with a mistake gets 422 and changes nothing. A large one is stored in steps: if that breaks off, send it again."}, s.importSites)
	httpapi.Add(r, httpapi.Route{ID: "add-site", Access: httpapi.Curator, Method: http.MethodPost, Path: all, Status: http.StatusCreated, Key: httpapi.KeptByHandler,
		Summary: "Add a site to a collection"}, s.addSite)
	httpapi.Add(r, httpapi.Route{ID: "get-site", Access: httpapi.Reader, Method: http.MethodGet, Path: one,
		Summary: "Get a site, and what became of its last crawl"}, s.getSite)
	httpapi.Add(r, httpapi.Route{ID: "update-site", Access: httpapi.Curator, Method: http.MethodPatch, Path: one,
		Summary: "Change a site. Its crawls carry on as they are"}, s.updateSite)
	httpapi.Add(r, httpapi.Route{ID: "remove-site", Access: httpapi.Admin, Method: http.MethodDelete, Path: one,
		Summary: "Remove a site. Its crawls and their captures stay"}, s.removeSite)
	httpapi.Add(r, httpapi.Route{ID: "crawl-site", Access: httpapi.Curator, Method: http.MethodPost, Path: one + "/crawl", Status: http.StatusCreated, Key: httpapi.KeptByHandler,
		Summary: "Crawl a site now. Its times stay as they are",
		Details: "The answer is 409 while its last crawl has not ended, unless it shared that one with other pages."}, s.crawlSite)
}
