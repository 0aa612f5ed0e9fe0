package renderer_test

// Each site here has files that a crawl with the default settings must get, without any warning.

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

const prose = `<!DOCTYPE html><p>The council met on Monday, and voted for the new library. <a href="/">Home</a>`

// A gap is a site whose pages lead to /want/0 and so on. A page that begins with "->" redirects.
type gap struct {
	files int
	pages map[string]string
}

func (g gap) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, isPage := g.pages[r.URL.Path]
	if target, redirects := strings.CutPrefix(body, "->"); redirects {
		http.Redirect(w, r, target, http.StatusFound)
	} else if isPage {
		w.Header().Set("Content-Type", "text/html")
		io.WriteString(w, body)
	} else if strings.HasPrefix(r.URL.Path, "/want/") {
		io.WriteString(w, "the file "+strings.Repeat("x", len(r.URL.Path))+r.URL.Path)
	} else {
		http.NotFound(w, r)
	}
}

func wantFiles(t *testing.T, web *scriptedWeb, files int, warnings ...crawl.WarningCode) {
	t.Helper()
	done := web.Finished(t, localtest.Hasty("http://a.test/"))
	asked := web.take("GET ")
	for n := range files {
		if !slices.ContainsFunc(asked, func(line string) bool { return strings.HasSuffix(line, fmt.Sprint("/want/", n)) }) {
			t.Errorf("it lacks the file %d", n)
		}
	}
	if len(done.Warnings) != len(warnings) || slices.ContainsFunc(warnings, func(code crawl.WarningCode) bool { return !warns(done, code) }) || t.Failed() {
		t.Errorf("it asked for %q, and warns %+v", asked, done.Warnings)
	}
}

func TestACrawlGetsWhatAReaderCanReach(t *testing.T) {
	const (
		load      = `const load = (n) => fetch("/wa" + "nt/" + n).then((r) => r.text());`
		words     = `const words = (n) => "The meeting on the " + ["harbour", "schools", "library", "bridges", "markets"][n % 5] + " of " + ["north", "south", "east", "west"][n / 5 | 0];`
		catalogue = `<!DOCTYPE html><div id=app></div><script>` + load + `if (location.hash) load(location.hash.slice(9)).then((text) => app.textContent = text)</script>`
		routes    = `<a href="/list/#/record/0">One</a> <a href="/list#/record/1">Two</a>`
	)
	viewer := func(open string) string {
		return prose + `<p><button data-n=0>View</button><p><button data-n=1>View</button><script>
			for (const b of document.querySelectorAll("button")) b.onclick = () => { const url = "/wa" + "nt/" + b.dataset.n; ` + open + ` }</script>`
	}
	// Two pages of four lots, each with a countdown and two buttons. More would use up a page's CPU on a busy machine.
	// Other buttons come before the list.
	auction := func(draws string) gap {
		return gap{16, map[string]string{"/": prose + `<div><button onclick="out.textContent = 'We open at nine'">Show hours</button></div>
			<table id=rows></table><button id=next>Next</button><p id=out><script>` + load + `let at = 0, left = 9000;
			const show = () => {
				rows.innerHTML = Array.from({length: 4}, (_, i) => at + i).map((n) => "<tr><td class=left>Ends in " + left + " s<td>Lot " + n +
					"<td><button data-n=" + 2 * n + ">Show details</button><td><button data-n=" + (2 * n + 1) + ">Show history</button>").join("");
				for (const b of rows.querySelectorAll("button")) b.onclick = () => load(b.dataset.n).then((text) => out.textContent = text);
				next.disabled = at == 4;
			};
			next.onclick = () => (at += 4, show()); show();
			setInterval(() => { left--; ` + draws + ` }, 1000)</script>`}}
	}
	// Three pages of five rows, which differ only in a number.
	numbers := func(controls, row, more string) gap {
		return gap{15, map[string]string{"/": prose + `<div>` + controls + `</div><table id=rows></table><p id=out><script>` + load + words + `let at = 0, left = 9000;
			const row = (i) => ` + row + `;
			const show = () => {
				rows.innerHTML = [0, 1, 2, 3, 4].map((i) => "<tr><td class=t>" + row(i) + "<td><button data-n=" + (5 * at + i) + ">Show details</button>").join("");
				for (const b of rows.querySelectorAll("button")) b.onclick = () => load(b.dataset.n).then((text) => out.textContent = text);
			};
			show(); ` + more + `</script>`}}
	}
	var years string
	for n, name := range []string{"Early", "Middle", "Late"} {
		years += fmt.Sprintf(`<p>%s<button onclick="at = %d; show()">Show year</button></p>`, name, n)
	}
	lookAlikes := map[string]string{"/": prose}
	for n := range 12 {
		lookAlikes["/"] += fmt.Sprintf(`<a href="/news/%d">More</a>`, n)
		lookAlikes[fmt.Sprint("/news/", n)] = prose + strings.Repeat(" Again.", n) + `<script>` + load + `if (location.pathname.endsWith("/9")) load(0)</script>`
	}
	for name, site := range map[string]gap{
		"a look-alike": {1, lookAlikes},
		"a lazy frame in a closed panel": {1, map[string]string{
			"/": prose + `<div hidden><iframe loading=lazy src=/app></iframe></div>`, "/app": `<script>` + load + `load(0)</script>`,
		}},
		"a page behind a resolver": {1, map[string]string{
			"/": prose + `<a href=/go>Paper</a>`, "/go": "->http://b.test/doi", "/doi": "->http://a.test/paper", "/paper": `<script>` + load + `load(0)</script>`,
		}},
		"routes of another document": {2, map[string]string{"/": prose + routes, "/list": "->/list/", "/list/": catalogue}},
		"routes of a saved document, from a script": {2, map[string]string{
			"/": prose + `<a href=/list/>List</a> <a href=/late>Late</a>`, "/list": "->/list/", "/list/": catalogue,
			"/late": prose + "<script>document.write(`" + strings.ReplaceAll(routes, "/list", `/li${"st"}`) + "`)</script>",
		}},
		"a label with markup": {1, map[string]string{"/": prose + `<a href="http://b.test/want/0">Minutes <span>(PDF, 2 MB)</span></a>`}},
		"a pager whose first pages have no link": {1, map[string]string{"/": prose + `<div id=rows></div><button id=next>Next</button><script>` + words + `let n = 0;
			next.onclick = () => { rows.innerHTML = "<p>" + words(++n) + (n == 9 ? '<a href="/wa' + 'nt/0">Minutes</a>' : ""); next.disabled = n == 9 }</script>`}},
		"the same button in the rows of each page": {9, map[string]string{"/": prose + `<table id=rows></table><button id=next>Next</button><p id=out><script>` + load + words + `let at = 0;
			const show = () => {
				rows.innerHTML = [at, at + 1, at + 2].map((n) => "<tr><td>" + words(n) + "<td><button data-n=" + n + ">Show details</button>").join("");
				for (const b of rows.querySelectorAll("button")) b.onclick = () => load(b.dataset.n).then((text) => out.textContent = text);
				next.disabled = at == 6;
			};
			next.onclick = () => (at += 3, show()); show()</script>`}},
		"rows with a countdown":                auction(`for (const cell of rows.querySelectorAll(".left")) cell.textContent = "Ends in " + left + " s"`),
		"rows that are drawn anew each second": auction(`show()`),
		"rows that differ in a year":           numbers(years, `words(i) + " " + (2020 + at)`, ""),
		"rows that differ in their countdown": numbers(`<button onclick="if (at < 2) at++, show()">Next</button>`, `"Platform " + i + ", in " + (left + 100 * at + i) + " s"`,
			`setInterval(() => { left--; rows.querySelectorAll(".t").forEach((cell, i) => cell.textContent = row(i)) }, 1000)`),
		"a menu that needs its button": {6, map[string]string{"/": prose + `<div><select id=year><option>0<option>1<option>2<option>3<option>4<option>5</select><button id=go>Show</button></div>
			<p id=out><script>` + load + `go.onclick = () => load(year.value).then((text) => out.textContent = text)</script>`}},
		"a pager above and below a list": {5, map[string]string{"/": prose + `<div id=list></div><script>` + load + `let at = 0;
			const bar = () => "<div>Page " + (at + 1) + " of 5 <button class=back>Previous</button><button class=on>Next</button></div>";
			const show = () => load(at).then((text) => { list.innerHTML = bar() + text + bar();
				for (const b of list.querySelectorAll("button")) b.onclick = () => (at = Math.max(0, Math.min(4, at + (b.className == "on" ? 1 : -1))), show()) }); show()</script>`}},
		"a route that opens in the same window": {1, map[string]string{"/": prose + `<button onclick="window.open('#/' + 'a', '_self')">View</button><script>` + load + `
			(onhashchange = () => location.hash && load(0))()</script>`}},
		"a frame that is written into a window": {2, map[string]string{"/": viewer(`window.open("").document.write("<iframe src='" + url + "'></iframe>")`)}},
		"a link with a target":                  {2, map[string]string{"/": viewer(`Object.assign(document.createElement("a"), {href: url, target: "_blank"}).click()`)}},
		"a window from a frame":                 {2, map[string]string{"/": prose + `<iframe src=/inner></iframe>`, "/inner": viewer(`window.open(url)`)}},
		"an empty window":                       {2, map[string]string{"/": viewer(`window.open("", "_blank").location.href = url`)}},
	} {
		t.Run(name, func(t *testing.T) { wantFiles(t, newScriptedWeb(t, site.ServeHTTP), site.files) })
	}
}

func TestACheckThatSetsACookieByScriptIsPassed(t *testing.T) {
	site := gap{1, map[string]string{"/": prose + `<a href=/inner>More</a>`, "/inner": prose + `<a href=/want/0>Minutes</a>`}}
	for name, goOn := range map[string]string{"a forward": `location.search += "&again"`, "a reload": `location.reload()`} {
		t.Run(name, func(t *testing.T) {
			wantFiles(t, newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
				if _, err := r.Cookie("pass"); err == nil || r.URL.Path == "/robots.txt" {
					site.ServeHTTP(w, r)
					return
				}
				io.WriteString(w, `<!DOCTYPE html><script>document.cookie = "pass=" + "7f3a9c1e55d2; path=/"; `+goOn+`</script>`)
			}), site.files)
		})
	}
}

func TestAChoiceThatAScriptKeepsInACookieReachesNoOtherPage(t *testing.T) {
	site := gap{1, map[string]string{
		"/": prose + `<a href="/a?l=cy">Cymraeg</a>`, "/b": prose + `<a href=/want/0>Minutes</a>`,
		"/a": `<!DOCTYPE html><script>if (location.search) document.cookie = "l=cy; path=/"; location.replace(location.search ? "/" + "a" : "/" + "b")</script>`,
	}}
	wantFiles(t, newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		if _, err := r.Cookie("l"); err == nil {
			t.Errorf("%s is asked for in Welsh", r.URL)
		}
		site.ServeHTTP(w, r)
	}), site.files)
}

func TestAConsentGivesThePagesNoCommonSession(t *testing.T) {
	site := gap{1, map[string]string{"/": prose + `<a href=/1>One</a> <a href=/2>Two</a>`, "/1": prose + "One", "/2": prose + `<a href=/want/0>Minutes</a>`}}
	for _, name := range []string{"app_session", "visitor"} {
		t.Run(name, func(t *testing.T) {
			var visitors atomic.Int64
			var unused sync.Map // the ids that walking visitors have got, each of which is for one page
			wantFiles(t, newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
				if id, err := r.Cookie(name); err == nil && r.URL.Path != "/" && r.URL.Path != "/accept" && r.URL.Path != "/notice" {
					if _, isOwn := unused.LoadAndDelete(id.Value); !isOwn {
						t.Errorf("%s is asked for with %s", r.URL, id)
					}
				}
				id := fmt.Sprint("7f3a9c1e", visitors.Add(1))
				if http.SetCookie(w, &http.Cookie{Name: name, Value: id, Path: "/"}); r.Method == http.MethodHead {
					unused.Store(id, true)
				}
				switch _, err := r.Cookie("agreed"); {
				case r.URL.Path == "/accept":
					http.SetCookie(w, &http.Cookie{Name: "agreed", Value: "CP4x81ZqA7", Path: "/"})
					http.Redirect(w, r, "/", http.StatusFound)
				case r.URL.Path == "/notice":
					io.WriteString(w, `<!DOCTYPE html><div><p>We use cookies.</p><a href="/accept">Accept</a></div>`)
				case err != nil && site.pages[r.URL.Path] != "":
					http.Redirect(w, r, "/notice?next="+r.URL.Path, http.StatusFound)
				default:
					site.ServeHTTP(w, r)
				}
			}), site.files)
		})
	}
}

func TestAConsentThatASiteKeepsInItsSessionReachesAllPages(t *testing.T) {
	t.Run("alone", func(t *testing.T) { passWallWithSession(t, false) })
	t.Run("beside another cookie", func(t *testing.T) { passWallWithSession(t, true, crawl.WarnCookiesForgotten) })
}

func passWallWithSession(t *testing.T, withLanguage bool, warnings ...crawl.WarningCode) {
	site := gap{1, map[string]string{"/": prose + `<a href=/inner>More</a>`, "/inner": prose + `<a href=/want/0>Minutes</a>`}}
	wantFiles(t, newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		if _, err := r.Cookie("PHPSESSID"); r.URL.Path == "/accept" {
			http.SetCookie(w, &http.Cookie{Name: "PHPSESSID", Value: "7f3a9c1e55d2", Path: "/"})
			if withLanguage {
				http.SetCookie(w, &http.Cookie{Name: "lang", Value: "en", Path: "/"})
			}
			http.Redirect(w, r, "/", http.StatusFound)
		} else if err != nil && site.pages[r.URL.Path] != "" {
			io.WriteString(w, `<!DOCTYPE html><div><p>We use cookies.</p><a href="/accept">Accept</a></div>`)
		} else {
			site.ServeHTTP(w, r)
		}
	}), site.files, warnings...)
}

func TestOnlyACheckGivesItsCookiesToOtherPages(t *testing.T) {
	for name, c := range map[string]struct{ path, page string }{
		"a seed's id":       {"/", `<script>document.cookie = "own=7f3a9c1e55d2; path=/"; location.replace("/" + "home")</script>`},
		"a page's language": {"/odd", `<script>document.cookie = "own=cy; path=/"; location.reload()</script>`},
		"a webcam":          {"/odd", `<img src=/cam.png><script>document.cookie = "own=7f3a9c1e55d2; path=/"; setTimeout(() => location.reload(), 1000)</script>`},
	} {
		t.Run(name, func(t *testing.T) {
			site := gap{pages: map[string]string{"/": "->/home", "/home": prose + `<a href=/odd>Odd</a>`, "/odd": prose}}
			site.pages[c.path] = "<!DOCTYPE html>" + c.page
			web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
				if id, err := r.Cookie("own"); err == nil && r.URL.Path == "/odd" {
					t.Errorf("%s is asked for with %s", r.URL, id)
				}
				site.ServeHTTP(w, r)
			})
			if done := web.Finished(t, localtest.Hasty("http://a.test/")); len(web.take("GET a.test/odd")) != 1 || warns(done, crawl.WarnConsentWall) {
				t.Errorf("it has not asked for the page once, or warns falsely: %+v", done.Warnings)
			}
		})
	}
}
