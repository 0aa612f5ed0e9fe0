package renderer_test

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

const learntPages = 16

// servePages answers for / and /news/N/, each of which links to all.
func servePages(w http.ResponseWriter, r *http.Request, body func(page int) string) {
	page, err := strconv.Atoi(strings.Trim(strings.TrimPrefix(r.URL.Path, "/news/"), "/"))
	if err != nil && r.URL.Path != "/" {
		fmt.Fprint(w, "data")
		return
	}
	fmt.Fprint(w, "<!DOCTYPE html><ul>")
	for other := 1; other < learntPages; other++ {
		fmt.Fprintf(w, `<li><a href="/news/%d/">Story %[1]d</a>`, other)
	}
	fmt.Fprint(w, "</ul>", body(page))
}

// The router is like that of a static export of Next.js. Each page asks under a hash of its own, and goes to the file if it lacks that.
func TestARoutesDataIsFetchedOnceAndIsNoPage(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		servePages(w, r, func(page int) string {
			return fmt.Sprintf(`<script>const file = (a) => a.href + "index" + ".txt", hash = "?_rsc=h%d";
				fetch("/comments/" + %[1]d);
				for (const a of document.links) {
					const got = fetch(file(a) + hash, {headers: {RSC: 1, "Next-Router-Prefetch": 1}});
					for (const part of ["tree", "head"]) fetch(a.href + "?_rsc=" + part + %[1]d, {headers: {RSC: 1, "Next-Router-Prefetch": 1, "Next-Router-Segment-Prefetch": part}});
					a.onclick = (e) => (e.preventDefault(), void got.then(() => history.pushState(0, "", a.href), () => location = file(a)));
				}</script>`, page)
		})
	})
	web.Finished(t, localtest.Hasty("http://a.test/"))
	got := web.take("GET")
	for part, want := range map[string]int{"index.txt": learntPages - 1, "_rsc=h": 2 * (learntPages - 1), "_rsc=tree": learntPages - 1, "/comments/": learntPages} {
		if n := countWith(got, part); n != want {
			t.Errorf("%d requests have %s, not %d: %q", n, part, want, got)
		}
	}
}

func TestALinkThatARouterHasTakenIsNotPressedOnEveryPage(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		servePages(w, r, func(page int) string {
			return fmt.Sprintf(`<script>fetch("/comments/" + %d);
				for (const a of document.links) a.onclick = (e) => (e.preventDefault(), void fetch(a.href + "?_rsc=" + %[1]d))</script>`, page)
		})
	})
	web.Finished(t, localtest.Hasty("http://a.test/"))
	// The first pages of both sections run at once. The first article does not press the link to itself, so any later page may.
	const links = learntPages - 1
	if got := web.take("GET"); countWith(got, "_rsc=") < links || countWith(got, "_rsc=") > 3*links || countWith(got, "/comments/") != learntPages {
		t.Errorf("it asked %d times for the data of %d links: %q", countWith(got, "_rsc="), links, got)
	}
}

func TestCommentsBehindAButtonAreFetchedAlthoughTheFirstPagesHaveNone(t *testing.T) {
	const first = learntPages - 3
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		servePages(w, r, func(page int) string {
			return fmt.Sprintf(`<nav><button aria-expanded=false>Show comments</button><div></div></nav><script>const page = %d;
				document.querySelector("button").onclick = async (e) => e.target.nextSibling.textContent = page < %d ? "None yet" : await (await fetch("/comments/" + page)).text()</script>`, page, first)
		})
	})
	request := localtest.Hasty("http://a.test/")
	request.Render = new(crawl.RenderAll)
	web.Finished(t, request)
	got := web.take("GET a.test/comments/")
	for page := first; page < learntPages; page++ {
		if !slices.Contains(got, fmt.Sprint("GET a.test/comments/", page)) {
			t.Errorf("page %d lacks its comments: %q", page, got)
		}
	}
}

func TestALinkThatAllPagesShareLoadsEachPagesOwnData(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		servePages(w, r, func(page int) string {
			return fmt.Sprintf(`<a id=c href="/comments">Comments</a><script>
				c.onclick = async (e) => (e.preventDefault(), history.pushState(0, "", c.href), document.body.append(await (await fetch(c.href + "?post=" + %d)).text()))</script>`, page)
		})
	})
	request := localtest.Hasty("http://a.test/")
	request.Render = new(crawl.RenderAll)
	web.Finished(t, request)
	if got := web.take("GET a.test/comments?post="); len(got) != learntPages {
		t.Errorf("of %d pages' comments it fetched %q", learntPages, got)
	}
}
