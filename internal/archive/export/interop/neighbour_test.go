package interop

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// BenchmarkNeighbourDuringExports times a tenant's writes to the ledger while four
// others have their first index made. Run it with GOMAXPROCS=2 and -benchtime 1x.
func BenchmarkNeighbourDuringExports(b *testing.B) {
	if _, err := os.Stat(manualDir); err != nil {
		b.Skip("needs python3.11-doc")
	}
	site := httptest.NewServer(http.FileServerFS(os.DirFS(manualDir)))
	defer site.Close()
	cluster := localtest.StartWith(b, "*="+site.Listener.Addr().String())
	tenant := func(name string) *client.Client {
		return must(client.New(client.Config{URLs: []string{cluster.URL}, Token: cluster.Tenant(b, name)}))
	}
	exporters := map[string]*client.Client{}
	for i := range 4 {
		var seeds []string
		for host := range 10 {
			seeds = append(seeds, fmt.Sprintf("http://h%d.test/", host))
		}
		c := tenant(fmt.Sprint("exporter", i))
		exporters[cluster.Await(b, must(c.CreateCrawl(b.Context(), localtest.Hasty(seeds...))).ID).ID] = c
	}
	neighbour := tenant("neighbour")
	id := must(neighbour.CreateCrawl(b.Context(), localtest.Hasty("http://neighbour.test/"))).ID
	must(neighbour.SuspendCrawl(b.Context(), id))
	time.Sleep(10 * time.Second) // for sealing to end

	measure := func(name string, meanwhile func()) {
		ctx, cancel := context.WithCancel(b.Context())
		go func() { defer cancel(); meanwhile() }()
		began := time.Now()
		var took []time.Duration
		for weight := 0; ctx.Err() == nil; weight++ {
			due := time.Now().Add(5 * time.Millisecond)
			time.Sleep(time.Until(due)) // Waking late counts.
			must(neighbour.UpdateCrawl(b.Context(), id, api.CrawlPatch{Weight: new(1 + weight%2)}))
			took = append(took, time.Since(due))
		}
		slices.Sort(took)
		b.Logf("%s: %.1f s, median %v, 99th percentile %v", name, time.Since(began).Seconds(), took[len(took)/2], took[len(took)*99/100])
	}
	measure("alone", func() { time.Sleep(5 * time.Second) })
	measure("during exports", func() {
		var exports sync.WaitGroup
		for id, c := range exporters {
			exports.Go(func() { must(c.Download(b.Context(), client.Download{Crawl: id, Format: "cdxj", To: io.Discard})) })
		}
		exports.Wait()
	})
}
