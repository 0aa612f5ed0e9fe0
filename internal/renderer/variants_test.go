package renderer_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

func wantRendered(t *testing.T, site http.HandlerFunc, paths ...string) {
	t.Run("", func(t *testing.T) {
		web, request := newScriptedWeb(t, site), localtest.Hasty("http://a.test/")
		request.Render = new(crawl.RenderAll)
		web.Finished(t, request)
		got := web.take("GET")
		for _, path := range paths {
			if !slices.Contains(got, "GET a.test"+path) {
				t.Errorf("%s is not among %q", path, got)
			}
		}
	})
}

const thenLink = `.then(r => r.text()).then(to => document.body.innerHTML = "<a href='/" + to + "'>Story</a>")</script>`

func TestEachLanguageThatScriptsAskForGetsItsOwnAnswer(t *testing.T) {
	for _, header := range []string{"Accept-Language", "X-Locale"} {
		wantRendered(t, func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/":
				fmt.Fprint(w, "<!DOCTYPE html><a href=/api/news></a><a href=/en></a><a href=/fr></a>")
			case "/en", "/fr":
				fmt.Fprintf(w, `<!DOCTYPE html><body><script>fetch("/api/news", {headers: {%q: %q}})`+thenLink, header, r.URL.Path[1:])
			case "/api/news":
				fmt.Fprint(w, "story-", r.Header.Get(header))
			}
		}, "/story-en", "/story-fr")
	}
}

func TestAScriptsGetHasTheCookiesThatItHasSetBesideTheSeeds(t *testing.T) {
	for _, data := range []string{"api/news", "list.php"} {
		wantRendered(t, func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/":
				w.Header().Set("Set-Cookie", "id=seeds")
				fmt.Fprint(w, "<!DOCTYPE html><a href=/inner></a>")
			case "/inner":
				w.Header().Set("Set-Cookie", "lang=cy")
				fmt.Fprintf(w, `<!DOCTYPE html><body><script>document.cookie = "region=north"; document.cookie = "id=own"; fetch("/%s")`+thenLink, data)
			case "/" + data:
				fmt.Fprint(w, "story-", r.Header.Get("Cookie") == "id=seeds; region=north")
			}
		}, "/story-true")
	}
}

func TestTheQueryOfALinkThatAScriptAddsIsInItsPagesEncoding(t *testing.T) {
	wantRendered(t, func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Type", "text/html; charset=windows-1251"); r.URL.Path == "/" {
			fmt.Fprint(w, `<!DOCTYPE html><body><script>fetch("/api/news")`+thenLink)
		} else {
			fmt.Fprint(w, "town?t=Омск")
		}
	}, "/town?t=%CE%EC%F1%EA")
}

func TestAScriptsGetHasTheIDThatItsPageWasGiven(t *testing.T) {
	for _, data := range []string{"api/news", "news.json"} {
		wantRendered(t, func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/":
				w.Header().Set("Set-Cookie", "visit=5eed4711; HttpOnly")
				fmt.Fprint(w, "<!DOCTYPE html><a href=/inner></a>")
			case "/inner":
				w.Header().Set("Set-Cookie", "visit=0ther4711; HttpOnly")
				fmt.Fprintf(w, `<!DOCTYPE html><body><script>fetch("/%s" + "%s")`+thenLink, data[:2], data[2:])
			case "/" + data:
				fmt.Fprint(w, "story-", r.Header.Get("Cookie") == "visit=0ther4711")
			}
		}, "/story-true")
	}
}
