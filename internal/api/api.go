// Package api is the public HTTP interface.
package api

import (
	"log/slog"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
)

// Config is what a handler serves.
type Config struct {
	Backend Backend
	Secret  string               // the operator's token; the same at every coordinator
	Metrics *prometheus.Registry // served at /metrics; the API adds its own. May be nil
	Log     *slog.Logger
}

// NewHandler returns everything that a coordinator serves at its API port.
func NewHandler(cfg Config) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, r *http.Request) {
		if err := cfg.Backend.Ready(r.Context()); err != nil {
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	})
	return mux
}
