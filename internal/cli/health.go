package cli

import (
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"
)

// A healthPort says whether a worker or a renderer is a member of its cluster. A coordinator says so at its API's port.
type healthPort struct {
	address  string
	isMember atomic.Pointer[func() bool] // nil until the node has joined
}

func (h *healthPort) show(isMember func() bool) { h.isMember.Store(&isMember) }

func (h *healthPort) addFlag(flags *pflag.FlagSet) {
	flags.StringVar(&h.address, "health-listen", "", "serve GET /healthz at this `address`: 200 while the node is a member of its cluster, and otherwise 503")
}

// serveDuring serves the port, if there is to be one, while a node runs.
func (h *healthPort) serveDuring(run func() error) error {
	if h.address == "" {
		return run()
	}
	listener, err := net.Listen("tcp", h.address)
	if err != nil {
		return fmt.Errorf("--health-listen: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		if isMember := h.isMember.Load(); isMember == nil || !(*isMember)() {
			http.Error(w, "not a member of the cluster", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
	})
	const patience = 5 * time.Second
	server := &http.Server{Handler: mux, ReadTimeout: patience, WriteTimeout: patience, MaxHeaderBytes: 8 << 10}
	server.SetKeepAlivesEnabled(false)
	go server.Serve(listener) // it ends with Close
	defer server.Close()
	return run()
}
