package renderer_test

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestAPagesTextHasWhatItsScriptsBuiltButNoOtherPagesWordsAndNoSecret(t *testing.T) {
	const secret = "HIDDEN9cookie4Xq7Lm2Pz8"
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/", "/second":
			fmt.Fprint(w, `<!DOCTYPE html><p>Gazette</p><div id=app>Loading</div><a href="/second">Next</a><iframe src="http://ads.test/ad"></iframe><script>
				const show = async () => (app.textContent = await (await fetch("/data" + location.pathname)).text());
				document.links[0].onclick = () => (history.pushState(0, "", "/second"), show(), false);
				show()</script>`)
		case "/routes":
			fmt.Fprint(w, `<!DOCTYPE html><div id=app></div><a href="#/b">B</a><script>(onhashchange = () => (app.textContent = location.hash ? "copper" : "lead"))()</script>`)
		case "/account":
			fmt.Fprint(w, `<!DOCTYPE html><div id=app></div><script>app.textContent = "key " + [..."8zP2mL7qX4eikooc9NEDDIH"].reverse().join("")</script>`)
		case "/data/":
			fmt.Fprint(w, "levee")
		case "/data/second":
			fmt.Fprint(w, "harbour")
		case "/ad":
			fmt.Fprint(w, `<!DOCTYPE html><body><script>document.write("Buy")</script>`)
		}
	})
	request := localtest.Hasty("http://a.test/", "http://a.test/routes", "http://a.test/account")
	request.Session = must(json.Marshal(crawl.Session{Cookies: []crawl.SessionCookie{{Name: "sid", Value: secret, Domain: "a.test", Path: "/", Expires: -1}}}))
	request.Render = new(crawl.RenderAll)
	done := web.Finished(t, request)

	download := must(http.NewRequestWithContext(t.Context(), "GET", web.URL+"/v1/crawls/"+done.ID+"/text", nil))
	download.Header.Set("Authorization", "Bearer "+web.Token)
	answer := must(http.DefaultClient.Do(download))
	defer answer.Body.Close()
	texts := map[string]string{}
	for lines := json.NewDecoder(answer.Body); lines.More(); {
		var page struct{ URL, Text string }
		if err := lines.Decode(&page); err != nil {
			t.Fatal(err)
		}
		texts[strings.TrimPrefix(page.URL, "http://a.test")] = page.Text
	}
	if !strings.HasPrefix(texts["/account"], "key ") {
		t.Errorf("the account's text is %q", texts["/account"])
	}
	delete(texts, "/account")
	if want := map[string]string{"/": "Gazette\nLoading\nNext\nlevee", "/second": "Gazette\nLoading\nNext\nharbour", "/routes": "B\nlead\ncopper"}; !maps.Equal(texts, want) {
		t.Errorf("the texts are %q", texts)
	}
	wantInNoOutput(t, web.Cluster, done, secret)
}

func TestBuiltTextNamesItsSourcesOnAnyHostButNoPhotograph(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		serve := func(kind, body string) {
			w.Header().Set("Content-Type", kind)
			w.Header().Set("Access-Control-Allow-Origin", "*")
			fmt.Fprint(w, body)
		}
		switch r.URL.Path {
		case "/", "/second":
			serve("text/html", `<!DOCTYPE html><link rel=stylesheet href=/s.css><img src=/p.png><object data=/chart.svg></object><a href=/second>Next</a><div id=app></div><script src=/app.js></script>`)
		case "/app.js":
			serve("text/javascript", `fetch("http://b.test/data").then(r => r.text()).then(text => (app.textContent = text))`)
		case "/data":
			serve("text/plain", "levee")
		case "/s.css":
			serve("text/css", "p {}")
		case "/chart.svg":
			serve("image/svg+xml", `<svg xmlns="http://www.w3.org/2000/svg"/>`)
		case "/p.png":
			serve("image/png", "png")
		}
	})
	request := localtest.Hasty("http://a.test/")
	request.Render = new(crawl.RenderAll)
	download := must(http.NewRequestWithContext(t.Context(), "GET", web.URL+"/v1/crawls/"+web.Finished(t, request).ID+"/warc", nil))
	download.Header.Set("Authorization", "Bearer "+web.Token)
	answer := must(http.DefaultClient.Do(download))
	defer answer.Body.Close()
	texts := strings.Split(string(must(io.ReadAll(must(gzip.NewReader(answer.Body))))), "text: levee\r\n")[1:]
	if len(texts) < 2 {
		t.Errorf("%d pages have built text", len(texts))
	}
	const want = "source: http://a.test/app.js\r\nsource: http://a.test/chart.svg\r\nsource: http://a.test/s.css\r\nsource: http://b.test/data"
	for _, rest := range texts {
		if sources, _, _ := strings.Cut(rest, "\r\n\r\n"); sources != want {
			t.Errorf("%q", sources)
		}
	}
}
