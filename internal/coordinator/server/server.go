// Package server serves the public HTTP API: routes, validation, tokens, and the
// limits that keep one tenant's calls from delaying another's.
//
// It keeps nothing that must last. A request passes four steps: its token names a
// Caller (auth.go), whose role must allow it (access.go); it waits among that tenant's calls (limiter.go); its input is
// checked in full (validate.go); and only then does its handler call the ledger.
// Whatever goes wrong on the way leaves as an RFC 9457 problem document (problem.go).
//
// No call needs the leader. The operations on crawls are exported, so that simulated
// clusters can call them without HTTP.
package server

import (
	"hash/maphash"
	"html/template"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"runtime"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/export"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/dashboard"
	"github.com/harborlight/fairshare/internal/coordinator/monitor"
	"github.com/harborlight/fairshare/internal/coordinator/public"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const (
	maxBodyBytes = 1 << 20

	// callTimeout turns a ledger or a store that hangs into a 503, which tells the
	// client to try another coordinator.
	callTimeout = 10 * time.Second

	// clientTimeout is how long a client may take to send a body, and to read a
	// reply. Downloads have a bound of their own.
	clientTimeout = time.Minute
)

// Config is what a Server works with.
type Config struct {
	// CheckContact, unless it is nil, must pass for any call to be answered whose route is not vital. See ledger.Ledger.CheckContact.
	CheckContact func() error

	Ledger   *ledger.Ledger
	Catalog  catalog.Catalog
	Store    store.Store
	Network  rpc.Network   // to the workers
	Dialer   *fetch.Dialer // to webhooks
	Observer *monitor.Observer
	Exports  *export.Exporter
	Poller   *wait.Poller
	Names    map[string]string // of the coordinators, by their address for other nodes
	Secret   string            // the cluster's, which signs links
	Log      *slog.Logger

	Public        public.Origin
	OperatorToken string // empty: Secret
	ReplayURL     string // of ReplayWeb.page; empty if the operator wants none
}

// A Server is safe for concurrent use.
type Server struct {
	cfg      Config
	limiters limiters

	spareBodies, decoding chan struct{} // see bodies.go
	seed                  maphash.Seed  // see strangers.go

	// Handler sets these.
	mux         *http.ServeMux
	routes      huma.API
	problemPage *template.Template
	calls       *prometheus.CounterVec
	seconds     *prometheus.HistogramVec
}

// New returns a Server. It is cheap until Handler is called.
func New(cfg Config) *Server {
	s := &Server{cfg: cfg, seed: maphash.MakeSeed(), spareBodies: make(chan struct{}, spareBodies), decoding: make(chan struct{}, maxDecoding)}
	s.limiters.cores = runtime.GOMAXPROCS(0) / 2 // The rest is for the ledger and the workers.
	s.cfg.Catalog.Store = pacedStore{cfg.Catalog.Store, &s.limiters}
	return s
}

// Handler returns everything that a coordinator serves at its API port. It may be called once.
// It adds figures of its own to metrics, and serves all of them at /metrics.
//
// The http.Server that runs it should set neither ReadTimeout nor WriteTimeout, which
// would cut long downloads short: the handler sets deadlines of its own.
func (s *Server) Handler(metrics *prometheus.Registry) http.Handler {
	mux := http.NewServeMux()
	s.mux, s.routes, s.problemPage = mux, humago.New(mux, humaConfig()), problemPage()
	s.calls = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "fairshare_api_calls_total",
		Help: "API calls answered, by operation and status.",
	}, []string{"operation", "status"})
	s.seconds = prometheus.NewHistogramVec(prometheus.HistogramOpts{
		Name: "fairshare_api_call_seconds",
		Help: "The time to answer an API call, waiting included.",
	}, []string{"operation"})
	metrics.MustRegister(s.calls, s.seconds)

	s.addCrawlRoutes()
	s.addVerifyRoute()
	s.addSeedRoutes()
	s.addScheduleRoutes()
	s.addCollectionRoutes()
	s.addImportRoutes()
	s.addWebhookRoutes()
	s.addBlockRoutes()
	s.addDownloadRoutes()
	s.addOutputRoutes()
	s.addReplayRoutes()
	s.addWASAPIRoutes()
	s.addWatchRoutes()
	s.addTokenRoutes()
	s.addTenantRoutes()
	s.addHostRoutes()
	s.addClusterRoutes()
	mux.Handle("GET /metrics", s.operatorOnly(promhttp.HandlerFor(metrics, promhttp.HandlerOpts{})))
	mux.Handle("GET /debug/pprof/", s.operatorOnly(http.HandlerFunc(pprof.Index)))
	mux.Handle("GET /debug/pprof/profile", s.operatorOnly(http.HandlerFunc(pprof.Profile)))
	mux.Handle("GET /debug/pprof/trace", s.operatorOnly(http.HandlerFunc(pprof.Trace)))
	mux.Handle("GET /debug/workers/{name}/pprof/{profile}", s.operatorOnly(http.HandlerFunc(s.profileWorker)))
	dashboard.Register(mux)
	return http.HandlerFunc(s.serveHTTP)
}

// serveHTTP does what all requests have in common, and then routes them.
func (s *Server) serveHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	if isPerson(r) {
		w = &pageWriter{ResponseWriter: w, page: s.problemPage}
	}
	// Bodies are JSON whatever they claim, so that a bare `curl -d` works. No
	// cookie carries authority here, so a form on another site gains nothing.
	r.Header.Set("Content-Type", "application/json")
	r.Header.Del("Accept")    // So are answers, and their bytes are counted by that type.
	if r.ContentLength != 0 { // net/http reads even the body of a call that is refused
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout(r))) // not every writer has deadlines
	}
	if r.Method == http.MethodGet { // the ledger serves these more cheaply, by letting them share a barrier
		r = r.WithContext(kv.Polling(r.Context()))
	}
	if strings.HasSuffix(r.URL.Path, "/cdx") {
		r.URL.RawQuery = cdx.WithRequest(r.URL.RawQuery)
	}
	s.mux.ServeHTTP(&replyWriter{ResponseWriter: w, request: r, server: s}, r)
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
