// Package httpapi has what all calls of the API share: routes, authentication, limits, bodies and errors.
// It declares no route itself. The packages beside it add theirs with Add.
//
// A call passes these steps, in this order:
//  1. The Authenticator names its Caller (auth.go), and Authorize checks that caller's role (access.go).
//  2. It waits among that tenant's calls (admit.go, limiter.go).
//  3. Its parameters and its body are checked (parameters.go, bodies.go).
//  4. Its handler runs, inside the mutation guard if it may change something (mutationguard.go), and otherwise as a confirmed read (reads.go).
//
// Whatever goes wrong on the way leaves as a problem document (problem.go).
package httpapi

import (
	"context"
	"hash/maphash"
	"html/template"
	"net/http"
	"reflect"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/ledger"

	"github.com/harborlight/fairshare/internal/api"
)

// Schema adds a type to the OpenAPI document, and returns a reference to it.
func (router *Router) Schema(t reflect.Type) *huma.Schema {
	return router.routes.OpenAPI().Components.Schemas.Schema(t, true, "")
}

const (
	MaxBodyBytes = 1 << 20

	// CallTimeout turns a ledger or a store that hangs into a 503, which tells the
	// client to try another coordinator.
	CallTimeout = 10 * time.Second

	// ClientTimeout is how long a client may take to send a body, and to read a
	// reply. Downloads have a bound of their own.
	ClientTimeout = time.Minute
)

// Config is all that a Router needs.
type Config struct {
	Ledger *ledger.Ledger
	// CheckContact, unless it is nil, must pass for any call to be answered whose route does not go on in an outage. See ledger.Ledger.CheckContact.
	CheckContact func() error

	Authenticator Authenticator
	Limiters      *Limiters
	Problems      Problems
	// TenantOf returns the tenant of one of the caller's crawls, or "" if it cannot tell.
	TenantOf func(ctx context.Context, caller Caller, id string) string
	// Crawls describes a cancelled crawl again, once its counts are final.
	Crawls interface {
		Crawl(ctx context.Context, caller Caller, id string) (api.Crawl, error)
	}
}

// A Router takes each request to the handler of its route. A route is one operation of the API, such as "POST /v1/crawls".
// No handler runs before its caller has been authorized and has had a turn at its tenant's limiter.
//
// Add all routes before the first request. From then on a Router is safe for concurrent use. The http.Server that runs it
// should set neither ReadTimeout nor WriteTimeout, which would cut long downloads short: the Router sets deadlines of its own.
type Router struct {
	cfg Config

	spareBodies, decoding chan struct{} // see bodies.go
	seed                  maphash.Seed  // see strangers.go

	mux         *http.ServeMux
	routes      huma.API
	problemPage *template.Template
	calls       *prometheus.CounterVec
	seconds     *prometheus.HistogramVec
}

// NewRouter returns a Router that adds its routes to mux, and its figures to metrics.
// Paths that mux has from elsewhere, such as the dashboard's files, are open to anyone.
func NewRouter(cfg Config, mux *http.ServeMux, metrics *prometheus.Registry) *Router {
	router := &Router{
		cfg: cfg, seed: maphash.MakeSeed(), spareBodies: make(chan struct{}, spareBodies), decoding: make(chan struct{}, maxDecoding),
		mux: mux, routes: humago.New(mux, humaConfig()), problemPage: problemPage(),
		calls: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "fairshare_api_calls_total",
			Help: "API calls answered, by operation and status.",
		}, []string{"operation", "status"}),
		seconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "fairshare_api_call_seconds",
			Help: "The time to answer an API call, waiting included.",
		}, []string{"operation"}),
	}
	metrics.MustRegister(router.calls, router.seconds)
	return router
}

// OpenAPI returns the document that describes the routes.
func (router *Router) OpenAPI() *huma.OpenAPI { return router.routes.OpenAPI() }

// ServeHTTP does what all requests have in common, and then routes them.
func (router *Router) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if isPerson(r) {
		w = &pageWriter{ResponseWriter: w, page: router.problemPage}
	}
	if (strings.HasSuffix(r.URL.Path, "/changes") || strings.HasSuffix(r.URL.Path, "/sites") && r.Method == http.MethodGet) && strings.Count(r.URL.Path, "/") == 4 || r.URL.Path == "/v1/usage" {
		api.FormatByAccept(r)
	}
	// Bodies are JSON whatever they claim, so that a bare `curl -d` works. No
	// cookie carries authority here, so a form on another site gains nothing.
	r.Header.Set("Content-Type", "application/json")
	r.Header.Del("Accept")    // So are answers, and their bytes are counted by that type.
	if r.ContentLength != 0 { // net/http reads even the body of a call that is refused
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout(r))) // not every writer has deadlines
	}
	if strings.HasSuffix(r.URL.Path, "/cdx") {
		r.URL.RawQuery = cdx.WithRequest(r.URL.RawQuery)
	}
	router.mux.ServeHTTP(&replyWriter{ResponseWriter: w, request: r, router: router}, r)
}

func humaConfig() huma.Config {
	cfg := huma.DefaultConfig("fairshare", "1")
	cfg.Info.Description = "A web crawler that many institutions share fairly. Errors are RFC 9457 problem documents."
	cfg.Components.SecuritySchemes = map[string]*huma.SecurityScheme{
		"token":    {Type: "http", Scheme: "bearer"},
		"password": {Type: "http", Scheme: "basic", Description: "The token as the password, with any name. For WASAPI only."},
	}
	// The stock documentation page loads scripts from elsewhere, and the stock
	// hook adds a "$schema" member to every reply.
	cfg.DocsPath, cfg.SchemasPath, cfg.CreateHooks = "", "", nil
	cfg.Transformers = []huma.Transformer{nameFieldsInDetail}
	format := huma.Format{Marshal: huma.DefaultJSONFormat.Marshal, Unmarshal: unmarshalAsValidated}
	cfg.Formats = map[string]huma.Format{"application/json": format, "json": format}
	return cfg
}
