package capture

import (
	"bytes"
	"compress/gzip"
	"io"
	"io/fs"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/lab/web"
)

// A corpus is fetched pages of one kind.
type corpus struct {
	name  string
	fetch func(testing.TB) []*fetch.Exchange
}

func corpora() []corpus {
	return []corpus{
		{"standard", synthetic(web.Site{})},
		{"small", synthetic(web.Site{KB: 2, Links: 4})},
		{"dense", synthetic(web.Site{KB: 250, Links: 5000, Fresh: 5000})},
		{"manual", manualPages(15_000, 60_000)},
		{"whole-manual", manualPages(0, 1<<30)},
	}
}

func synthetic(site web.Site) func(testing.TB) []*fetch.Exchange {
	site.Name = "cost"
	return func(t testing.TB) (pages []*fetch.Exchange) {
		server, err := web.Listen("127.0.0.1:0", nil)
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		client, err := fetch.NewClient(fetch.Config{ConnectTo: []string{"*.test=" + server.Address()}})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		for size, graph := int64(0), site.Graph(); size < 2<<20 && len(pages) < 100; {
			url := graph.URL(web.NewRef(web.Page, 0, int64(1000+len(pages))))
			x, err := client.Do(t.Context(), fetch.Request{URL: url, UserAgent: "fairshare/1 crawl/0123456789abcdef", Referer: graph.URL(web.Seed)})
			if err != nil || x.Status != 200 {
				t.Fatal(x, err)
			}
			t.Cleanup(x.Close)
			pages, size = append(pages, x), size+x.Size()
		}
		return pages
	}
}

func manualPages(minBytes, maxBytes int) func(testing.TB) []*fetch.Exchange {
	return func(t testing.TB) (pages []*fetch.Exchange) {
		files := manual(t)
		paths, _ := fs.Glob(files, "*/*.html")
		for _, path := range paths {
			if page, _ := fs.ReadFile(files, path); minBytes <= len(page) && len(page) <= maxBytes {
				pages = append(pages, exchange(t, respond(200, string(page), isHTML)))
			}
		}
		return pages
	}
}

func captureTo(t testing.TB, w io.Writer, x *fetch.Exchange, scope *crawl.Scope) {
	p := Provenance{Entry: crawl.Entry{URL: x.URL, Via: x.URL, Path: "LLL", Depth: 3}, Lease: "0123456789abcdef/1234"}
	if _, err := Page(w, x, p, scope); err != nil {
		t.Fatal(err)
	}
}

// excessPercent returns how much larger the pages' records are than at gzip's default level.
func excessPercent(t testing.TB, pages []*fetch.Exchange) float64 {
	var ours, theirs bytes.Buffer
	for _, x := range pages {
		captureTo(t, &ours, x, hostScope(t, x.URL))
	}
	w := gzip.NewWriter(nil)
	for rest := bytes.NewReader(ours.Bytes()); rest.Len() > 0; {
		member, err := gzip.NewReader(rest)
		if err != nil {
			t.Fatal(err)
		}
		member.Multistream(false)
		w.Reset(&theirs)
		if _, err := io.Copy(w, member); err != nil {
			t.Fatal(err)
		}
		w.Close()
	}
	return 100 * (float64(ours.Len())/float64(theirs.Len()) - 1)
}

func TestArchivesAreAtMost15PercentLargerThanGzipsDefaultGives(t *testing.T) {
	for _, c := range corpora() {
		t.Run(c.name, func(t *testing.T) {
			var sample []*fetch.Exchange
			for pages := range slices.Chunk(c.fetch(t), 8) {
				sample = append(sample, pages[0])
			}
			if excess := excessPercent(t, sample); excess > 15 {
				t.Errorf("%.1f%% larger", excess)
			}
		})
	}
}

// BenchmarkPage measures all that a page costs once it has been fetched.
func BenchmarkPage(b *testing.B) {
	for _, c := range corpora() {
		b.Run(c.name, func(b *testing.B) {
			pages := c.fetch(b)
			scope := hostScope(b, pages[0].URL)
			for i := 0; b.Loop(); i++ {
				captureTo(b, io.Discard, pages[i%len(pages)], scope)
			}
			b.ReportMetric(excessPercent(b, pages), "%larger")
		})
	}
}
