package server_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// Without a control, each retry would wait for the hour of host_patience_s.
func TestPagesThatAreStillBrokenHoldNoRetry(t *testing.T) {
	t.Parallel()
	var gets atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/robots.txt":
			http.NotFound(w, r)
		case "/broken":
			w.WriteHeader(http.StatusInternalServerError)
		case "/":
			if r.Method == http.MethodGet {
				gets.Add(1)
			}
			fmt.Fprint(w, `<!DOCTYPE html><a href="/broken">story</a>`)
		}
	}))
	t.Cleanup(server.Close)
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	last := cluster.Finished(t, localtest.Hasty("http://a.test/"))
	for range 2 {
		if last = retried(t, cluster, last.ID); last.Progress.Saved != 1 || gets.Load() != 1 {
			t.Fatalf("the retry has %+v, and the saved page was fetched %d times", last.Progress, gets.Load())
		}
	}
}
