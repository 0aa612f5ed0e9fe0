package renderer_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestASeedsScriptForwardsItsCrawlUnlessThatMayBeABranchForErrors(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.Host + r.URL.Path {
		case "old.test/":
			fmt.Fprint(w, `<script>location.replace("http://ne" + "w.test/")</script>`)
		case "broken.test/":
			fmt.Fprint(w, `<script>fetch("/da" + "ta").then(r => r.json()).catch(() => location = "http://ne" + "w.test/")</script>`)
		case "new.test/":
			fmt.Fprint(w, `<!DOCTYPE html><a href="/story">story</a>`)
		case "broken.test/data":
			w.WriteHeader(http.StatusNotFound)
		}
	})
	for seed, follows := range map[string]bool{"http://old.test/": true, "http://broken.test/": false} {
		done := web.Finished(t, localtest.Hasty(seed))
		if got := web.take("GET"); slices.Contains(got, "GET new.test/story") != follows || warns(done, crawl.WarnRenderIncomplete) == follows {
			t.Errorf("from %s it fetched %q, and warned of %+v", seed, got, done.Warnings)
		}
	}
}

func TestASeedThatLeavesLateHasMovedOnlyIfItIsANotice(t *testing.T) {
	const own, late = `<a href=/about>About us</a>`, `<script>setTimeout(leave, 5000)</script>`
	cases := []struct {
		page  string
		moved bool
	}{
		{own + late, false},
		{own + `<p style="height: 9000px"><script>onscroll = () => scrollY > 4000 && leave()</script>`, false},
		{own + `<script>onload = leave</script>`, true},
		{own + `<script>setTimeout(leave, 1000)</script>`, true},
		{`We have moved. <a href=#top>Top</a> <a href=mailto:us@old.test>Write</a> <a href=//host.test/>Our host</a>` + late, true},
		{own + `We have <a href=//www.new.test/>moved</a>.` + late, true},
	}
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		var n int
		if _, err := fmt.Sscanf(r.RequestURI, "/page%d", &n); err == nil {
			fmt.Fprint(w, `<!DOCTYPE html><script>function leave() { location = "http://new.test/" }</script>`, cases[n].page)
		} else if r.Host+r.URL.Path == "new.test/" {
			fmt.Fprint(w, `<!DOCTYPE html><a href="/story">story</a>`)
		}
	})
	for i, c := range cases {
		done := web.Finished(t, localtest.Hasty(fmt.Sprint("http://old.test/page", i)))
		if got := web.take("GET"); slices.Contains(got, "GET new.test/story") != c.moved || warns(done, crawl.WarnRenderIncomplete) == c.moved {
			t.Errorf("%s: it fetched %q, and warned of %+v", c.page, got, done.Warnings)
		}
	}
}
