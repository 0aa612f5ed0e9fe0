// Package localtest gives tests of the API and its clients a real cluster, and a
// site for it to crawl.
package localtest

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/renderer"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/worker"
)

// Site serves every host under .test, and returns the --connect-to rule that leads
// there. A crawl from Seed(host, n) finds exactly n pages, of about 8 KB even
// when compressed.
func Site(t testing.TB) (connectTo string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/.well-known/openid-configuration" {
			describeProvider(w, r)
			return
		}
		var pages, page int
		if _, err := fmt.Sscanf(r.URL.Path, "/%d/%d", &pages, &page); err != nil {
			http.NotFound(w, r)
			return
		}
		w.Header().Set("Content-Type", "text/html")
		fmt.Fprintf(w, `<title><script>window.hacked = true</script></title><p>Page %d</p>`, page) // Pages that are alike would be taken for a trap.
		for child := 2 * page; child <= min(2*page+1, pages); child++ {
			fmt.Fprintf(w, `<a href="%d">more</a>`, child)
		}
		noise := rand.New(rand.NewPCG(uint64(page), 0))
		for range 1000 {
			fmt.Fprintf(w, "%x", noise.Uint64())
		}
	}))
	t.Cleanup(server.Close)
	return "*.test=" + server.Listener.Addr().String()
}

// Seed is where a site of so many pages begins.
func Seed(host string, pages int) string { return fmt.Sprintf("http://%s/%d/1", host, pages) }

// LogFile, in a cluster's Dir, has all that its nodes log.
const LogFile = "nodes.log"

// Cluster is an embedded cluster that reaches a Site.
type Cluster struct {
	URL, Token, Dir string
	Operator        *client.Client
	Stop            func() // for a test that cannot wait for its end
}

// Start returns a cluster that stops when the test ends.
func Start(t testing.TB) *Cluster {
	t.Helper()
	return StartWith(t, Site(t))
}

// StartWith is Start for a cluster that reaches another site, by a --connect-to rule.
func StartWith(t testing.TB, connectTo string) *Cluster {
	t.Helper()
	return start(t, connectTo, "")
}

// StartRendering is StartWith for a cluster with a renderer. It skips the test on a machine that cannot have one.
func StartRendering(t testing.TB, connectTo string, changes ...func(*worker.Config)) *Cluster {
	t.Helper()
	program, err := browser.Find("auto")
	if err == nil {
		var b *browser.Browser
		if b, err = browser.Start(t.Context(), browser.Config{Program: program}); err == nil {
			b.Close()
		}
	}
	if err != nil && os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "" {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	return start(t, connectTo, program, changes...)
}

func start(t testing.TB, connectTo, browserProgram string, changes ...func(*worker.Config)) *Cluster {
	t.Helper()
	dir := t.TempDir()
	// Not the test's own log, which is lost if an etcd that gives up ends the process.
	all, err := os.Create(filepath.Join(dir, LogFile))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { all.Close() })
	log := slog.New(slog.NewMultiHandler(
		slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}), slog.NewTextHandler(all, &slog.HandlerOptions{Level: slog.LevelDebug}),
	)).With("test", t.Name())
	own := worker.Config{Slots: 16, MemoryBytes: 1 << 30, ConnectTo: []string{connectTo}, Log: log}
	for _, change := range changes {
		change(&own)
	}
	embedded, err := local.Embed(t.Context(), dir, own, renderer.Config{Program: browserProgram, Browsers: 2, SpareBytes: 2 << 30, Log: log})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(embedded.Stop)
	operator, err := client.New(client.Config{URLs: []string{embedded.URL}, Token: embedded.Token})
	if err != nil {
		t.Fatal(err)
	}
	return &Cluster{URL: embedded.URL, Token: embedded.Token, Dir: dir, Operator: operator, Stop: embedded.Stop}
}

// Tenant adds a tenant without limits, and returns its token.
func (c *Cluster) Tenant(t testing.TB, name string) string {
	t.Helper()
	credentials, err := c.Operator.CreateTenant(t.Context(), api.TenantRequest{Name: name})
	if err != nil {
		t.Fatal(err)
	}
	return credentials.Token
}

// Hasty asks for a crawl that takes no rests.
func Hasty(seeds ...string) api.CrawlRequest {
	return api.CrawlRequest{Seeds: seeds, Politeness: api.PolitenessRequest{DelayMS: new(int64(0)), Connections: new(4)}}
}

// Finished runs a crawl of the operator's to its end.
func (c *Cluster) Finished(t testing.TB, request api.CrawlRequest) api.Crawl {
	t.Helper()
	submitted, err := c.Operator.CreateCrawl(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	return c.Await(t, submitted.ID)
}

// Await returns a crawl once it has finished.
func (c *Cluster) Await(t testing.TB, id string) api.Crawl {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), hopeless)
	defer cancel()
	last, err := c.Operator.Await(ctx, id, func(api.Crawl) {})
	if err != nil || last.State != crawl.Finished {
		t.Fatalf("crawl %s is %s: %v", id, last.State, err)
	}
	return last
}

// hopeless only keeps a broken test from hanging; it is no measure of speed.
const hopeless = 90 * time.Second

// Eventually waits until something is true of other processes.
func Eventually(t testing.TB, what string, happened func() bool) {
	t.Helper()
	for deadline := time.Now().Add(hopeless); !happened(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Pages counts the Site's pages in a whole, undamaged .warc.gz.
func Pages(t testing.TB, archive []byte) int {
	t.Helper()
	reader, err := gzip.NewReader(bytes.NewReader(archive))
	if err != nil {
		t.Fatal(err)
	}
	pages := 0
	for lines := bufio.NewReader(reader); ; {
		line, err := lines.ReadString('\n')
		if err == io.EOF {
			return pages
		}
		if err != nil {
			t.Fatal(err)
		}
		if strings.HasPrefix(line, "HTTP/1.1 200") {
			pages++
		}
	}
}
