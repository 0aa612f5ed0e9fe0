package server_test

import (
	"compress/gzip"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestASavedErrorThatIsAddedAsASeedIsSavedOnceAndARetryGetsIt(t *testing.T) {
	for code, refuse := range map[crawl.WarningCode]func(http.ResponseWriter){
		crawl.WarnSeedBlocked: func(w http.ResponseWriter) { w.WriteHeader(http.StatusForbidden) },
		crawl.WarnSeedFailed:  func(w http.ResponseWriter) { w.WriteHeader(http.StatusNotFound) },
		crawl.WarnBotFilter: func(w http.ResponseWriter) {
			fmt.Fprint(w, "<html><title>Just a moment</title><script>window._cf_chl_opt = {}</script>")
		},
	} {
		t.Run(string(code), func(t *testing.T) {
			var mended atomic.Bool
			done, release := context.WithCancel(t.Context())
			defer release()
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				switch url := r.Host + r.URL.Path; {
				case url == "slow.test/": // It keeps the crawl from finishing.
					<-done.Done()
				case url == "a.test/":
					fmt.Fprint(w, "<html><a href=/news></a>")
				case url == "a.test/news" && mended.Load():
					fmt.Fprint(w, "<html><a href=/story></a>")
				case url == "a.test/news":
					refuse(w)
				}
			}))
			t.Cleanup(server.Close)
			cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
			c, err := cluster.Operator.CreateCrawl(t.Context(), localtest.Hasty("http://a.test/", "http://slow.test/"))
			for err == nil && c.Progress.Saved < 2 {
				c, err = cluster.Operator.Crawl(t.Context(), c.ID)
			}
			if mended.Store(true); err == nil {
				_, err = cluster.Operator.AddSeeds(t.Context(), c.ID, []byte("http://a.test/news"))
			}
			if release(); err != nil {
				t.Fatal(err)
			}
			c = cluster.Await(t, c.ID)
			advisesRetry := func(w api.Warning) bool { return w.Code == code && strings.Contains(w.Advice, "retry") }
			if c.Progress.Saved != 3 || c.Progress.Discovered != 3 || !slices.ContainsFunc(c.Warnings, advisesRetry) {
				t.Fatalf("it ended at %+v, and warns %+v", c.Progress, c.Warnings)
			}
			if code == crawl.WarnSeedFailed { // For a 404 the advice is a new crawl.
				c, err = cluster.Operator.CreateCrawl(t.Context(), localtest.Hasty("http://a.test/news"))
			} else {
				c, err = cluster.Operator.RetryCrawl(t.Context(), c.ID, api.CrawlPatch{})
			}
			if err != nil {
				t.Fatal(err)
			}
			if c = cluster.Await(t, c.ID); c.Progress.Saved != 2 || len(c.Warnings) > 0 {
				t.Errorf("the advice has led to %+v, and %+v", c.Progress, c.Warnings)
			}
		})
	}
}

// The pages are read again from records of every kind: small and large, in chunks and compressed, revisits, and a robots.txt that has moved.
func TestAddedSeedsBringBackTheLinksThatLedToThem(t *testing.T) {
	noise := make([]byte, 600<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	site := &mendingSite{pages: map[string]string{
		"a.test/":           `<a href=/large></a><a href=/packed></a><a href=//b.test/1></a><a href=//c.test/></a>`,
		"a.test/robots.txt": "http://a.test/rules.txt",
		"a.test/rules.txt":  "Sitemap: http://b.test/map.xml",
		"a.test/large":      fmt.Sprintf("<p>%x<a href=//b.test/2></a>", noise),
	}}
	var release atomic.Pointer[chan struct{}]
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.Host + r.URL.Path {
		case "slow.test/": // It keeps the crawl from finishing.
			select {
			case <-*release.Load():
			case <-r.Context().Done():
			}
		case "a.test/packed":
			w.Header().Set("Content-Type", "text/html")
			w.Header().Set("Content-Encoding", "gzip")
			w.(http.Flusher).Flush()
			packed := gzip.NewWriter(w)
			fmt.Fprint(packed, "<a href=//b.test/3></a>")
			packed.Close()
		default:
			site.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(server.Close)
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	request := localtest.Hasty("http://a.test/", "http://slow.test/")
	for range 2 {
		release.Store(new(make(chan struct{})))
		c, err := cluster.Operator.CreateCrawl(t.Context(), request)
		for err == nil && c.Progress.Saved < 3 {
			c, err = cluster.Operator.Crawl(t.Context(), c.ID)
		}
		if err == nil {
			_, err = cluster.Operator.AddSeeds(t.Context(), c.ID, []byte("http://b.test/"))
		}
		if close(*release.Load()); err != nil {
			t.Fatal(err)
		}
		c = cluster.Await(t, c.ID)
		want := strings.Fields("a.test/ a.test/large a.test/rules.txt b.test/ b.test/1 b.test/2 b.test/3 b.test/map.xml")
		if asked := site.endRound(); !slices.Equal(asked, want) || c.Progress.Discovered != c.Progress.Saved {
			t.Errorf("with the base %q it asked for %q, and ended at %+v", request.DedupAgainst, asked, c.Progress)
		}
		request.DedupAgainst = c.ID
	}
}

func TestAddedSeedsBringBackTheLinksOfLargeAndMistypedLists(t *testing.T) {
	noise := make([]byte, 600<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	release := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.Host + r.URL.Path {
		case "slow.test/": // It keeps the crawl from finishing.
			select {
			case <-release:
			case <-r.Context().Done():
			}
		case "a.test/map":
			w.Header().Set("Content-Type", "application/octet-stream")
			fmt.Fprintf(w, `<?xml version="1.0"?><urlset xmlns="http://www.sitemaps.org/schemas/sitemap/0.9"><url><loc>http://b.test/1</loc></url><!-- %x --></urlset>`, noise)
		case "a.test/feed":
			w.Header().Set("Content-Type", "text/plain")
			fmt.Fprint(w, `{"version": "https://jsonfeed.org/version/1.1", "items": [{"id": "2", "url": "http://b.test/2"}]}`)
		}
	}))
	t.Cleanup(server.Close)
	cluster := localtest.StartWith(t, "*="+server.Listener.Addr().String())
	c, err := cluster.Operator.CreateCrawl(t.Context(), localtest.Hasty("http://a.test/map", "http://a.test/feed", "http://slow.test/"))
	for err == nil && c.Progress.Saved < 2 {
		c, err = cluster.Operator.Crawl(t.Context(), c.ID)
	}
	if err == nil {
		_, err = cluster.Operator.AddSeeds(t.Context(), c.ID, []byte("http://b.test/"))
	}
	if close(release); err != nil {
		t.Fatal(err)
	}
	if c = cluster.Await(t, c.ID); c.Progress.Saved != 6 {
		t.Errorf("it ended at %+v", c.Progress)
	}
}
