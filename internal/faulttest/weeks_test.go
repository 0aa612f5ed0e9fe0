package faulttest

import (
	"bufio"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
	"github.com/harborlight/fairshare/internal/worker"
)

// One coordinator and one worker run endless crawls for FAIRSHARE_DAYS, and a small crawl of a new site every hour.
// The store is a folder and nothing is recorded, so the heap is the two nodes' own. Frontiers take days to fill
// their part of it, so the last third of the run is held against the third before.
func TestMemoryIsFlatThroughWeeksOfCrawling(t *testing.T) {
	days, err := strconv.Atoi(os.Getenv("FAIRSHARE_DAYS"))
	if err != nil {
		t.Skip("FAIRSHARE_DAYS is not set")
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer time.Sleep(time.Minute) // for timers that were set in the last moment
		defer tasks.Wait()
		defer stop()
		kv := ledgertest.NewCluster()
		api := startPair(ctx, t, &tasks, kv)
		submit := func(site string, hosts int, delay time.Duration, maxPages *int64) string {
			spec := crawl.DefaultSpec()
			spec.Seeds, spec.Scope.Kind, spec.Scope.MaxDepth = []string{fmt.Sprintf("http://h0.%s.test/%d/0", site, hosts)}, crawl.ScopeAny, new(1000)
			spec.Politeness.DelayMS, spec.Limits.MaxPages = delay.Milliseconds(), maxPages
			created, err := api.Crawls.CreateCrawl(ctx, httpapi.Caller{Tenant: "library"}, spec, "")
			check(err)
			return created.ID
		}
		long := []string{submit("giant", 50, 10*time.Minute, nil)}
		for i := range 10 {
			long = append(long, submit(fmt.Sprint("polite", i), 1, 10*time.Minute, nil))
		}
		var peaks [3]uint64
		for hour := 1; hour <= 24*days; hour++ {
			submit(fmt.Sprint("small", hour), 3, second, new(int64(20)))
			time.Sleep(time.Hour)
			kv.Compact()
			var memory runtime.MemStats
			runtime.GC()
			runtime.GC() // which empties the pools
			runtime.ReadMemStats(&memory)
			third := (hour - 1) / (8 * days)
			peaks[third] = max(peaks[third], memory.HeapAlloc)
			if hour%12 > 0 {
				continue
			}
			var saved, discovered int64
			for _, id := range long {
				got, err := api.Crawls.Crawl(ctx, httpapi.Caller{Tenant: "library"}, id)
				if err != nil || got.State != crawl.Running {
					t.Fatalf("%s is %s: %v", id, got.State, err)
				}
				saved, discovered = saved+got.Progress.Saved, discovered+got.Progress.Discovered
			}
			t.Logf("hour %3d: %d pages, %d URLs, heap %d KB, %d goroutines", hour, saved, discovered, memory.HeapAlloc>>10, runtime.NumGoroutine())
		}
		if t.Logf("the most in each third: %d bytes", peaks); peaks[2] > peaks[1]*11/10 {
			t.Error("the heap still grows")
		}
	})
}

func startPair(ctx context.Context, t *testing.T, tasks *sync.WaitGroup, kv *ledgertest.Cluster) *server.Server {
	network, log, dir := rpctest.New(), slog.New(slog.DiscardHandler), t.TempDir()
	context.AfterFunc(ctx, network.Close)
	objects, err := store.Open(ctx, "file://"+t.TempDir())
	check(err)
	node := coordinator.New(coordinator.Parts{Address: "c0" + nodePort, Store: objects, Network: network.From("c0#1"), Log: log})
	node.Register(network.Listen("c0" + nodePort))
	tasks.Go(func() { _ = node.Run(ctx, kv.Client(1), func() bool { return true }) })

	fetcher, err := fetch.NewClient(fetch.Config{SpoolDir: dir, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, site := net.Pipe()
		go serveEndlessly(site)
		return client, nil
	}})
	check(err)
	cfg := worker.Config{Name: "w0", Dir: dir, Advertise: "w0" + nodePort, Join: []string{"c0" + apiPort}, Slots: 16, MemoryBytes: 32 << 20, Log: log}
	w, err := worker.New(cfg, worker.Parts{Store: objects, Network: network.From("w0#1"), Server: network.Listen(cfg.Advertise), Fetcher: fetcher})
	check(err)
	tasks.Go(func() {
		defer fetcher.Close()
		w.Serve(ctx, nil)
	})
	time.Sleep(10 * second)
	return node.Server()
}

// serveEndlessly answers /HOSTS/N with links to ten new pages, on that many hosts.
func serveEndlessly(conn net.Conn) {
	defer conn.Close()
	for in := bufio.NewReader(conn); ; {
		asked, err := http.ReadRequest(in)
		if err != nil {
			return
		}
		var body strings.Builder
		var hosts, page int
		if _, err := fmt.Sscanf(asked.URL.Path, "/%d/%d", &hosts, &page); err == nil {
			_, site, _ := strings.Cut(asked.Host, ".")
			for n := 10*page + 1; n <= 10*page+10; n++ {
				fmt.Fprintf(&body, `<a href="http://h%d.%s/%d/%d">next</a>`, n%hosts, site, hosts, n)
			}
		}
		time.Sleep(100 * ms)
		fmt.Fprintf(conn, "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\nContent-Length: %d\r\n\r\n%s", body.Len(), body.String())
	}
}
