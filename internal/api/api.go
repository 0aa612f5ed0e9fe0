// Package api is the public HTTP interface: routes, validation, tokens, and the
// bounds that keep one tenant's calls from delaying another's.
//
// It keeps nothing that must last. A request passes four steps: its token names
// a Caller (auth.go); it waits its turn among that tenant's calls (turnstile.go);
// its input is checked in full (requests.go); and only then does the Backend
// hear of it. Whatever goes wrong on the way leaves as an RFC 9457 problem
// document (problem.go). The OpenAPI document is derived from the same types
// that validate the input, so the two cannot drift apart.
package api

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/harborlight/fairshare/internal/dashboard"
	"github.com/harborlight/fairshare/internal/export"
)

const (
	maxBodyBytes = 1 << 20

	// backendTimeout turns a backend that hangs into a 503, which tells the
	// client to try another coordinator.
	backendTimeout = 10 * time.Second

	// clientTimeout is how long a client may take to send a body, and to read a
	// reply. Downloads have a bound of their own.
	clientTimeout = time.Minute
)

// Config is what a handler serves.
type Config struct {
	Backend Backend
	Exports *export.Exporter
	Secret  string               // the operator's token; the same at every coordinator
	Metrics *prometheus.Registry // served at /metrics; the API adds its own. May be nil
	Log     *slog.Logger
}

type server struct {
	backend    Backend
	exports    *export.Exporter
	mux        *http.ServeMux
	secret     string
	log        *slog.Logger
	api        huma.API
	turnstiles turnstiles
	listings   listings
	calls      *prometheus.CounterVec
	seconds    *prometheus.HistogramVec
}

// NewHandler returns everything that a coordinator serves at its API port. The
// server that runs it should set neither ReadTimeout nor WriteTimeout, which
// would cut long downloads short: the handler sets deadlines of its own.
func NewHandler(cfg Config) http.Handler {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.Metrics == nil {
		cfg.Metrics = prometheus.NewRegistry()
	}
	mux := http.NewServeMux()
	s := &server{
		backend: cfg.Backend,
		exports: cfg.Exports,
		mux:     mux,
		secret:  cfg.Secret,
		log:     cfg.Log,
		api:     humago.New(mux, humaConfig()),
		calls: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "fairshare_api_calls_total",
			Help: "API calls answered, by operation and status.",
		}, []string{"operation", "status"}),
		seconds: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "fairshare_api_call_seconds",
			Help: "The time to answer an API call, waiting included.",
		}, []string{"operation"}),
	}
	cfg.Metrics.MustRegister(s.calls, s.seconds)

	s.addCrawlRoutes()
	s.addDownloadRoutes()
	s.addOutputRoutes()
	s.addWASAPIRoutes()
	s.addWatchRoutes()
	s.addTenantRoutes()
	s.addHostRoutes()
	s.addClusterRoutes()
	mux.Handle("GET /metrics", s.operatorOnly(promhttp.HandlerFor(cfg.Metrics, promhttp.HandlerOpts{})))
	mux.Handle("GET /debug/pprof/", s.operatorOnly(http.HandlerFunc(pprof.Index)))
	mux.Handle("GET /debug/pprof/profile", s.operatorOnly(http.HandlerFunc(pprof.Profile)))
	mux.Handle("GET /debug/pprof/trace", s.operatorOnly(http.HandlerFunc(pprof.Trace)))
	mux.Handle("GET /debug/workers/{name}/pprof/{profile}", s.operatorOnly(http.HandlerFunc(s.profileWorker)))
	dashboard.Register(mux)

	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		// Bodies are JSON whatever they claim, so that a bare `curl -d` works. No
		// cookie carries authority here, so a form on another site gains nothing.
		r.Header.Set("Content-Type", "application/json")
		if r.ContentLength != 0 { // net/http reads even the body of a call that is turned away
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(clientTimeout)) // not every writer has deadlines
		}
		mux.ServeHTTP(&replyWriter{ResponseWriter: w, request: r}, r)
	})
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

// A route is one operation, and the terms on which it runs.
type route struct {
	id, method, path, summary string
	details                   string // for OpenAPI: what is too long for a field's tag

	status   int // of success; zero: 200, or 204 without a body
	access   access
	download bool                      // it may last long, and a signature will do for a token
	basic    bool                      // the token may come as WASAPI's clients send it
	costly   bool                      // it takes a worker's time, and many reads from the store
	replies  map[string]*huma.Response // for those that OpenAPI cannot derive
}

// reply is an answer that consists of a JSON body.
type reply[T any] struct{ Body T }

func replyWith[T any](body T, err error) (*reply[T], error) { return &reply[T]{body}, err }

type callerKey struct{}

// add serves a route with a handler, which may return a Backend's errors as they are.
func add[I, O any](s *server, rt route, handler func(context.Context, Caller, *I) (*O, error)) {
	op := huma.Operation{
		OperationID:   rt.id,
		Method:        rt.method,
		Path:          rt.path,
		Summary:       rt.summary,
		Description:   rt.details,
		DefaultStatus: rt.status,
		Responses:     rt.replies,
		MaxBodyBytes:  maxBodyBytes,
		Middlewares:   huma.Middlewares{s.measure, s.admit(rt)},
	}
	if rt.access != anyone {
		op.Security = []map[string][]string{{"token": {}}}
	}
	if rt.basic {
		op.Security = append(op.Security, map[string][]string{"password": {}})
	}
	if rt.download {
		s.mux.HandleFunc("OPTIONS "+rt.path, answerPreflight)
	}
	if rt.access == operator {
		op.Description = strings.TrimSpace("Only the operator may call this. " + rt.details)
	}
	huma.Register(s.api, op, func(ctx context.Context, in *I) (*O, error) {
		if !rt.download {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, backendTimeout)
			defer cancel()
		}
		caller, _ := ctx.Value(callerKey{}).(Caller)
		out, err := handler(ctx, caller, in)
		if err != nil {
			p := s.problemFor(rt.id, err)
			return nil, huma.ErrorWithHeaders(p, adviceFor(p.Status))
		}
		return out, nil
	})
}

// admit lets a call through once its caller is known and has a turn.
func (s *server) admit(rt route) func(huma.Context, func(huma.Context)) {
	return func(ctx huma.Context, next func(huma.Context)) {
		if rt.access == anyone {
			next(ctx)
			return
		}
		r, w := humago.Unwrap(ctx)
		if rt.download {
			allowOtherOrigins(w.Header())
		}
		caller, err := s.authorize(r, rt)
		if err != nil {
			if rt.basic { // Some clients send a password only when they are asked.
				w.Header().Set("WWW-Authenticate", `Basic realm="fairshare"`)
			}
			s.turnAway(ctx, err)
			return
		}
		if !caller.Operator {
			turnstile := s.turnstiles.of(caller.Tenant, rt)
			if err := turnstile.enter(r.Context()); err != nil {
				s.turnAway(ctx, err)
				return
			}
			defer func() { turnstile.leave(bodyBytes(r) + w.(*replyWriter).jsonBytes) }()
		}
		next(huma.WithValue(ctx, callerKey{}, caller))
	}
}

// bodyBytes assumes the worst of a body that did not state its length.
func bodyBytes(r *http.Request) int {
	if r.ContentLength < 0 {
		return maxBodyBytes
	}
	return int(min(r.ContentLength, maxBodyBytes))
}

func (s *server) turnAway(ctx huma.Context, err error) {
	_, w := humago.Unwrap(ctx)
	writeProblem(w, s.problemFor(ctx.Operation().OperationID, err))
}

func (s *server) measure(ctx huma.Context, next func(huma.Context)) {
	start := time.Now()
	next(ctx)
	_, w := humago.Unwrap(ctx)
	id := ctx.Operation().OperationID
	s.calls.WithLabelValues(id, strconv.Itoa(w.(*replyWriter).status)).Inc()
	s.seconds.WithLabelValues(id).Observe(time.Since(start).Seconds())
}
