package renderer_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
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

func TestASeedHasMovedUnlessAnErrorIsWhyItLeaves(t *testing.T) {
	const counts = `fetch("/api/event", {method: "POST", body: "{}"})`
	cases := []struct {
		script string
		moved  bool
	}{
		{counts + `.catch(() => 0); setTimeout(leave, 3000)`, true},
		{counts + `; leave()`, true},
		{`fetch("/con" + "fig").catch(() => 0); setTimeout(leave, 3000)`, true},
		{counts + `.finally(leave)`, true},
		{`const x = new XMLHttpRequest; x.open("POST", "http://counter.test/api/event"); x.onloadend = leave; x.send("{}")`, true},
		{counts + `.catch(leave)`, false},
		{`let well; ` + counts + `.then(() => well = true); setTimeout(() => well || leave(), 3000)`, false},
		{counts + `.then(r => r.json()).then(me => me.name || leave()).catch(leave)`, false},
		{counts + `.then(r => r.text()).then(said => said == "welcome" || leave(), leave)`, false},
		{`fetch("/con" + "fig").then(r => r.ok || setTimeout(leave, 3000))`, false},
		{`const x = new XMLHttpRequest; x.open("GET", "/con" + "fig", false); try { x.send() } finally { x.status == 200 || leave() }`, false},
	}
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		var n int
		if _, err := fmt.Sscanf(r.RequestURI, "/page%d", &n); err == nil {
			fmt.Fprintf(w, `<!DOCTYPE html><p>We have moved.<script>function leave() { location = "http://new.test/" }; %s</script>`, cases[n].script)
		} else if r.Host+r.URL.Path == "new.test/" {
			fmt.Fprint(w, `<!DOCTYPE html><a href="/story">story</a>`)
		} else {
			http.NotFound(w, r)
		}
	})
	for i, c := range cases {
		done := web.Finished(t, localtest.Hasty(fmt.Sprint("http://old.test/page", i)))
		if got := web.take("GET"); slices.Contains(got, "GET new.test/story") != c.moved || warns(done, crawl.WarnRenderIncomplete) == c.moved {
			t.Errorf("%s: it fetched %q, and warned of %+v", c.script, got, done.Warnings)
		}
	}
}

func TestAFileThatAPageHandsOutIsSavedWhereverItLies(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.Host + r.URL.Path {
		case "a.test/":
			for _, goal := range []string{"a.test/deep.pdf", "cdn.test/report.pdf", "cdn.test/page.html", "cdn.test/inbox.jsf", "cdn.test/jane.smith", "cdn.test/logout.action"} {
				fmt.Fprintf(w, `<a href="/get?%s">report</a>`, goal)
			}
		case "a.test/get":
			fmt.Fprintf(w, `<script>setTimeout(() => location = "http://%s", 1000)</script>`, r.URL.RawQuery)
		}
	})
	request := localtest.Hasty("http://a.test/")
	request.Scope.MaxDepth = api.Nullable[int]{Sent: true, Value: new(1)}
	web.Finished(t, request)
	got := web.take("GET")
	if !slices.Contains(got, "GET a.test/deep.pdf") || !slices.Equal(got[len(got)-3:], []string{"GET a.test/robots.txt", "GET cdn.test/report.pdf", "GET cdn.test/robots.txt"}) {
		t.Errorf("it fetched %q", got)
	}
}
