package localtest

import (
	"fmt"
	"html"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

// A Gazette is a site whose articles a test writes, and a cluster that saves them in the operator's collection "news".
type Gazette struct {
	*Cluster
	mu       sync.Mutex
	articles map[string][]string // by path: a title, and paragraphs
}

// StartGazette returns one without articles. It serves every host under .test.
func StartGazette(t testing.TB, access string) *Gazette {
	t.Helper()
	g := &Gazette{articles: map[string][]string{}}
	site := httptest.NewServer(g)
	t.Cleanup(site.Close)
	g.Cluster = StartWith(t, "*.test="+site.Listener.Addr().String())
	news := api.CollectionRequest{Name: "news", CollectionPatch: api.CollectionPatch{Title: new("Harbour news"), Access: &access}}
	if _, err := g.Operator.CreateCollection(t.Context(), news); err != nil {
		t.Fatal(err)
	}
	return g
}

// Write makes or replaces an article. All that it is given is plain text. Without any, the article answers 404.
func (g *Gazette) Write(path string, titleAndParagraphs ...string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.articles[path] = titleAndParagraphs
}

func (g *Gazette) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	g.mu.Lock()
	defer g.mu.Unlock()
	article := g.articles[r.URL.Path]
	if len(article) == 0 {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	fmt.Fprintf(w, "<!doctype html><title>%s</title>", html.EscapeString(article[0]))
	for _, paragraph := range article[1:] {
		fmt.Fprintf(w, "<p>%s</p>", html.EscapeString(paragraph))
	}
}

// Request asks for a crawl of all the articles.
func (g *Gazette) Request() api.CrawlRequest {
	g.mu.Lock()
	defer g.mu.Unlock()
	request := Hasty()
	for _, path := range slices.Sorted(maps.Keys(g.articles)) {
		request.Seeds = append(request.Seeds, "http://gazette.test"+path)
	}
	request.Collection = "news"
	return request
}

// Save crawls all the articles, and waits until they are indexed.
func (g *Gazette) Save(t testing.TB) {
	t.Helper()
	g.Finished(t, g.Request())
	AwaitIndex(t, g.Operator, "news")
}

// AwaitIndex waits until a collection's index has all its crawls.
func AwaitIndex(t testing.TB, c *client.Client, collection string) {
	t.Helper()
	Eventually(t, collection+" is indexed", func() bool {
		found, err := c.Search(t.Context(), collection, api.SearchQuery{Words: "anything"})
		return err == nil && found.UnindexedCrawls == 0
	})
}
