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
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestALookAlikeThatGivesItsScriptsSomethingElseIsRendered(t *testing.T) {
	const pages, odd = 30, 22
	for name, c := range map[string]struct{ markup, usual, other, loads string }{
		"a count":        {`<script>var comments = %s</script>`, "0", "3", `comments`},
		"an argument":    {`<script>var shown; ((id, kind) => shown = kind)("x", "%s")</script>`, "text", "film", `shown == "film"`},
		"an empty name":  {`<script>var gallery = "%s"</script>`, "", "Harbour 7", `gallery`},
		"JSON":           {`<script type="application/json" id=c>{"poll": %s}</script>`, "null", `{"id": 7}`, `JSON.parse(c.text).poll`},
		"an attribute":   {`<p id=c data-comments="%s">`, "0", "3", `+c.dataset.comments`},
		"a tag":          {`<meta name=kind content="%s">`, "text", "film", `document.querySelector("meta").content == "film"`},
		"a script's URL": {`<script id=c src="/none.js?v=%s"></script>`, "1", "2", `c.src.endsWith("2")`},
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

func TestALargeCrawlRunsAPageThatHasAnElementWhichItsScriptsSeek(t *testing.T) {
	const pages, odd = 30, "/news/22"
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch formula := map[bool]string{true: "<math><mi>x</mi></math>"}[r.URL.Path == odd]; {
		case r.URL.Path == "/":
			for page := range pages {
				fmt.Fprintf(w, `<a href="/news/%d">more</a>`, page)
			}
		case r.URL.Path == "/common.js":
			io.WriteString(w, `if (document.querySelector("math")) fetch("/extra" + location.pathname)`)
		case strings.HasPrefix(r.URL.Path, "/news/"):
			fmt.Fprintf(w, `<!DOCTYPE html><p>An article. <a href="/">Home</a>%s<script src="/common.js"></script>`, formula)
		}
	}, samplingAtOnce)
	done := web.Finished(t, localtest.Hasty("http://a.test/"))
	var breach error
	if !warns(done, crawl.WarnSampled) {
		t.Fatalf("it warns only of %+v", done.Warnings)
	} else if len(web.take("GET a.test/extra")) == 0 {
		breach = fmt.Errorf("%s was passed over", odd)
	}
	knownbug.Shows(t, "4406", breach)
}
