package server_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// BenchmarkNeighbourDuringFlood times one tenant's status calls while someone else
// calls as fast as 512 connections can. The operator has no bounds, so its flood
// shows what they are worth. Run it with -benchtime 1x.
func BenchmarkNeighbourDuringFlood(b *testing.B) {
	const connections, crawls = 512, 1000
	const warmUp, period = 5 * time.Second, 10 * time.Second
	cluster := localtest.Start(b)
	web := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 2 * connections}}
	do := func(ctx context.Context, token, method, path, body string) (location string, ok bool) {
		req, _ := http.NewRequestWithContext(ctx, method, cluster.URL+path, strings.NewReader(body))
		req.Header.Set("Authorization", "Bearer "+token)
		resp, err := web.Do(req)
		if err != nil {
			return "", false
		}
		defer resp.Body.Close()
		_, err = io.Copy(io.Discard, resp.Body)
		return resp.Header.Get("Location"), err == nil && resp.StatusCode < 300
	}
	// Crawls that stay queued cost the worker nothing.
	tenant := func(name string, crawls int) (token, path string) {
		token = cluster.Tenant(b, name)
		do(b.Context(), cluster.Token, "PATCH", "/v1/tenants/"+name, `{"max_running": 0}`)
		for range crawls {
			path, _ = do(b.Context(), token, "POST", "/v1/crawls", endless)
		}
		return token, path
	}
	flooder, flooded := tenant("flooder", crawls)
	neighbour, own := tenant("neighbour", 1)

	for _, flood := range [][2]string{{"status", flooded}, {"list", fmt.Sprint("/v1/crawls?limit=", crawls)}} {
		for _, by := range [][2]string{{"unbounded", cluster.Token}, {"bounded", flooder}} {
			b.Run(flood[0]+"/"+by[0], func(b *testing.B) {
				ctx, stop := context.WithCancel(b.Context())
				var callers sync.WaitGroup
				defer callers.Wait()
				defer stop()
				var served atomic.Int64
				for range connections {
					callers.Go(func() {
						for ctx.Err() == nil {
							if _, ok := do(ctx, by[1], "GET", flood[1], ""); ok {
								served.Add(1)
							} else {
								time.Sleep(time.Second) // as Retry-After asks
							}
						}
					})
				}
				time.Sleep(warmUp)
				served.Store(0)
				var waits []time.Duration
				start := time.Now()
				for ; time.Since(start) < period; time.Sleep(10 * time.Millisecond) {
					sent := time.Now()
					if _, ok := do(ctx, neighbour, "GET", own, ""); !ok {
						b.Error("the neighbour's call failed")
					}
					waits = append(waits, time.Since(sent))
				}
				slices.Sort(waits)
				b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
				b.ReportMetric(float64(served.Load())/time.Since(start).Seconds(), "flood-calls/s")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
