package server_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestTheValuesInTheClearIncludeThoseOfAddedSeeds(t *testing.T) {
	t.Parallel()
	site := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-t.Context().Done() })) // It keeps the crawl from finishing.
	t.Cleanup(site.Close)
	cluster := localtest.StartWith(t, "*="+site.Listener.Addr().String())
	request := localtest.Hasty("http://a.test/")
	request.Session = []byte(`{"cookies": [{"name": "theme", "value": "dark", "domain": "a.test", "path": "/"}, {"name": "other", "value": "en", "domain": "mail.test", "path": "/"},
		{"name": "branch", "value": "central", "domain": "b.test", "path": "/"}, {"name": "token", "value": "a8f5f167f44f4964e6c998de", "domain": "b.test", "path": "/"}],
		"origins": [{"origin": "https://c.test", "localStorage": [{"name": "k", "value": "swordfish"}]}]}`)
	c, err := cluster.Operator.CreateCrawl(t.Context(), request)
	if err != nil || !slices.Equal(c.InClear, []string{"theme"}) {
		t.Fatalf("at first it lists %q: %v", c.InClear, err)
	}
	for _, step := range []struct {
		seed string
		want []string
	}{{"http://b.test/", []string{"branch", "theme"}}, {"https://c.test/", []string{"branch", "k", "theme"}}} {
		if c, err = cluster.Operator.AddSeeds(t.Context(), c.ID, []byte(step.seed)); err != nil || !slices.Equal(c.InClear, step.want) {
			t.Fatalf("with %s it lists %q: %v", step.seed, c.InClear, err)
		}
	}
}
