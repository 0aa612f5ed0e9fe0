package renderer_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestALookAlikeThatGivesItsScriptsSomethingElseIsRendered(t *testing.T) {
	const pages, odd = 30, 22
	var modules, labels string
	for n := range 250 {
		word := string([]byte{'a' + byte(n/26), 'a' + byte(n%26)})
		if labels += word + `Label: "Some words", `; n < 20 {
			modules += `<p data-module="` + word + `">`
		}
	}
	labels = "<script>var labels = {" + labels + "}</script>"
	for name, c := range map[string]struct{ markup, usual, other, loads string }{
		"a count":                {`<script>var comments = %s</script>`, "0", "3", `comments`},
		"an argument":            {`<script>var shown; ((id, kind) => shown = kind)("x", "%s")</script>`, "text", "film", `shown == "film"`},
		"an empty name":          {`<script>var gallery = "%s"</script>`, "", "Harbour 7", `gallery`},
		"JSON":                   {`<script type="application/json" id=c>{"poll": %s}</script>`, "null", `{"id": 7}`, `JSON.parse(c.text).poll`},
		"an attribute":           {`<p id=c data-comments="%s">`, "0", "3", `+c.dataset.comments`},
		"a tag":                  {`<meta name=kind content="%s">`, "text", "film", `document.querySelector("meta").content == "film"`},
		"a script's URL":         {`<script id=c src="/none.js?v=%s"></script>`, "1", "2", `c.src.endsWith("2")`},
		"an element":             {`<%s></%[1]s>`, "b", "math", `document.querySelector("math")`},
		"an element by its tag":  {`<%s></%[1]s>`, "b", "canvas", `document.getElementsByTagName("canvas").length`},
		"a part of a class name": {`<code class="language-%s"></code>`, "bash", "rust", `document.querySelector('[class*="language-"]').className.endsWith("rust")`},
		"a script that waits":    {`<script id=c type="5f2c-text/javascript">%s</script>`, "greet()", "drawChart()", `c.text.includes("Chart")`},
		"a custom element":       {`<an-island id=c component-url="/_assets/components/%s.Bx7q.js"></an-island>`, "Theme", "Chart", `c.outerHTML.includes("Chart")`},
		"a late value":           {modules + `<p id=c data-module="%s">`, "text", "chart", `c.dataset.module == "chart"`},
		"a late setting":         {labels + `<script>var comments = %s</script>`, "0", "3", `comments`},
		"a frame":                {`<iframe id=c src="/%s/1"></iframe>`, "quotes", "charts", `c.src.includes("charts")`},
	} {
		t.Run(name, func(t *testing.T) {
			web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
				switch value := c.usual; {
				case r.URL.Path == "/":
					for page := range pages {
						fmt.Fprintf(w, `<a href="/news/%d">more</a>`, page)
					}
				case r.URL.Path == "/common.js":
					io.WriteString(w, `if (`+c.loads+`) fetch("/extra" + location.pathname)`)
				case strings.HasPrefix(r.URL.Path, "/news/"):
					if r.URL.Path == fmt.Sprint("/news/", odd) {
						value = c.other
					}
					fmt.Fprintf(w, `<!DOCTYPE html><p>An article. <a href="/">Home</a><script>var id = 1%s, title = "Story %[1]s"</script>%s<script src="/common.js"></script>`, r.URL.Path[6:], fmt.Sprintf(c.markup, value))
				}
			}, samplingAtOnce)
			done := web.Finished(t, localtest.Hasty("http://a.test/"))
			warnsOnlyOfSampling := len(done.Warnings) == 1 && done.Warnings[0].Code == crawl.WarnSampled && done.Warnings[0].Count == done.Skips[crawl.SkipLookAlike]
			if got := web.take("GET a.test/extra"); !slices.Equal(got, []string{fmt.Sprint("GET a.test/extra/news/", odd)}) || !warnsOnlyOfSampling || done.Skips[crawl.SkipLookAlike] < pages/2 {
				t.Errorf("it fetched %q, left out %v, and warned of %+v", got, done.Skips, done.Warnings)
			}
		})
	}
}
