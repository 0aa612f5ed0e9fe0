package renderer_test

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	setCookie = `document.cookie = 'agreed=4f1c9a77b2e05d38a6;path=/;domain=' + location.hostname.split('.').slice(-2).join('.');`
	goBack    = `location = new URLSearchParams(location.search).get('back')`
	byForm    = `<form method=post action=/agree><input type=hidden name=back value="BACK"><button name=answer value=no>Reject</button><button name=answer value=yes>Accept all</button></form>`
)

func button(script string) string { return `<button onclick="` + script + `">Accept all</button>` }

// A wall is one way in which a site asks for consent. Its site is at NAME.test, and has a home page with three stories.
type wall struct {
	at       string // where visitors are sent, followed by the way back if it ends in =. Without it, the notice is at each page's own URL
	controls string
	homeFree bool
	status   int    // of the notice, unless that is 200
	needs    string // the setting with which the crawl passes it, after a warning
}

var walls = map[string]wall{
	"redirect":   {at: "/consent?back=", controls: button(setCookie + goBack)},
	"reload":     {controls: button(setCookie + `location.reload()`)},
	"subdomain":  {at: "http://consent.subdomain.test/consent?back=", controls: button(setCookie + goBack)},
	"callback":   {at: "http://cmp.test/consent?back=", controls: button(`location = new window.URL('/ag' + 'ree' + location.search, 'BACK')`)},
	"frame":      {controls: `<iframe src="http://cmp.test/frame"></iframe><script>onmessage = () => { ` + setCookie + `location.reload() }</script>`},
	"frametop":   {at: "/consent?back=", controls: `<iframe src="http://cmp.test/top"></iframe>`},
	"link":       {at: "/consent?back=", controls: `<a href="/agree?back=BACK">Accept all</a>`},
	"call":       {controls: button(`fetch('/ag' + 'ree').then(() => location.reload())`)},
	"age":        {at: "/consent?back=", controls: `</div><button onclick="` + setCookie + goBack + `">Qux</button><div>`},
	"inner":      {at: "/consent?back=", controls: button(setCookie + goBack), homeFree: true},
	"innerone":   {at: "/consent", controls: button(setCookie + `location = document.referrer || '/'`), homeFree: true},
	"innerother": {at: "http://cmp.test/consent?back=", controls: button(`location = new window.URL('/ag' + 'ree' + location.search, 'BACK')`), homeFree: true},
	"innerdrawn": {at: "/consent", controls: `<p id=p><script>p.innerHTML = "<button>Accept all</button>"; p.firstChild.onclick = () => { ` + setCookie + `location = "/" }</script>`, homeFree: true},
	"innerfixed": {at: "http://consent.innerfixed.test/consent", controls: button(setCookie + `location = 'http://innerfixed.test/'`), homeFree: true},
	"library":    {controls: button(setCookie+`location.reload()`) + `<script>document.cookie && document.querySelector('.cookie-wall').remove()</script>`},
	"refusal":    {controls: button(setCookie + `location.reload()`), status: http.StatusForbidden},
	"form":       {at: "/consent?back=", controls: byForm, needs: "posts"},
	"formbare":   {at: "/consent", controls: `</div><form method=post action=/agree><input type=submit value=Agree></form><div>`, needs: "posts"},
	"formhere":   {controls: byForm, needs: "posts"},
	"formother":  {at: "http://consent.formother.test/consent?back=", controls: byForm, needs: "posts"},
	"post":       {controls: button(`fetch('/ag' + 'ree', {method: 'POST'}).then(() => location.reload())`), needs: "posts"},
	"session":    {controls: button(`fetch('/ag' + 'ree').then(() => location.reload())`), needs: "cookies"},
}

// walledSites serves all walls, and notes the pages that it has shown.
type walledSites struct {
	mu       sync.Mutex
	shown    map[string]int
	latest   string // a further story
	failing  string // a path that has an error behind the wall
	sessions []bool // whether each has agreed
}

func (s *walledSites) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	site, back := crawl.RegisteredDomain(r.Host), r.FormValue("back")
	if u, _ := url.Parse(back); site == "cmp.test" {
		site = u.Host
	}
	wall, self := walls[strings.TrimSuffix(site, ".test")], "http://"+r.Host+r.RequestURI
	w.Header().Set("Content-Type", "text/html")
	_, refusal := r.Cookie("agreed")
	agreed, session := refusal == nil, 0
	if wall.needs == "cookies" && r.URL.Path != "/robots.txt" {
		if _, err := fmt.Sscanf(r.Header.Get("Cookie"), "PHPSESSID=a7f3c09e1b%d", &session); err != nil {
			session, s.sessions = len(s.sessions), append(s.sessions, false)
			w.Header().Set("Set-Cookie", fmt.Sprint("PHPSESSID=a7f3c09e1b", session, "; Path=/"))
		}
		agreed = s.sessions[session]
	}
	notice := func(back string) {
		w.WriteHeader(cmp.Or(wall.status, http.StatusOK))
		fmt.Fprintf(w, `<!DOCTYPE html><h1>Welcome</h1><div class=cookie-wall><p>We use cookies.</p>%s</div>`, strings.ReplaceAll(wall.controls, "BACK", back))
	}
	switch path := r.URL.Path; {
	case path == "/frame":
		fmt.Fprint(w, `<p>We use cookies.</p>`+button(`parent.postMessage('yes', '*')`))
	case path == "/top":
		fmt.Fprint(w, `<p>We use cookies.</p>`+button(`top.location = 'http://frametop.test/ag' + 'ree?back=/'`))
	case path == "/consent":
		notice(back)
	case path == "/agree" && wall.needs == "cookies":
		s.sessions[session] = true
	case path == "/agree" && r.FormValue("answer") != "no":
		if w.Header().Set("Set-Cookie", "agreed=4f1c9a77b2e05d38a6; Path=/; Domain="+site); back != "" {
			http.Redirect(w, r, back, http.StatusSeeOther)
		}
	case path != "/" && !strings.HasPrefix(path, "/story/"):
		http.NotFound(w, r)
	case agreed && path == s.failing:
		w.WriteHeader(http.StatusForbidden)
	case agreed || path == "/" && wall.homeFree:
		s.shown[self]++
		fmt.Fprintf(w, `<!DOCTYPE html><p>The text of %s.</p><a href=/story/a>a</a> <a href=/story/b>b</a> <a href=/story/c>c</a> <a href=/story/%s>d</a>`, path, cmp.Or(s.latest, "a"))
	case wall.at == "":
		notice(self)
	case strings.HasSuffix(wall.at, "="):
		http.Redirect(w, r, wall.at+url.QueryEscape(self), http.StatusFound)
	default:
		http.Redirect(w, r, wall.at, http.StatusFound)
	}
}

// stories returns how many of a site's stories were shown, and how often.
func (s *walledSites) stories(name string) (distinct, times int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for url, n := range s.shown {
		if strings.HasPrefix(url, "http://"+name+".test/story/") {
			distinct, times = distinct+1, times+n
		}
	}
	return distinct, times
}

func adviceOf(c api.Crawl, code crawl.WarningCode) string {
	if i := slices.IndexFunc(c.Warnings, func(w api.Warning) bool { return w.Code == code }); i >= 0 {
		return c.Warnings[i].Advice
	}
	return ""
}

func TestACrawlPassesAWallOrGivesAdviceThatDoes(t *testing.T) {
	sites := &walledSites{shown: map[string]int{}}
	web := newScriptedWeb(t, sites.ServeHTTP)
	for name, wall := range walls {
		t.Run(name, func(t *testing.T) {
			request := localtest.Hasty("http://" + name + ".test/")
			web.take("")
			done := web.Finished(t, request)
			if wall.needs != "" {
				advice := adviceOf(done, crawl.WarnConsentWall)
				if got, _ := sites.stories(name); got > 0 || len(web.take("POST")) > 0 || !strings.Contains(advice, wall.needs+" set to all") && !strings.Contains(advice, wall.needs+" to all") {
					t.Fatalf("by default it got %d stories, and warned of %+v", got, done.Warnings)
				}
				if wall.needs == "posts" {
					request.Posts = new(crawl.PostsAll)
				} else {
					request.Cookies = new("all")
				}
				done = web.Finished(t, request)
			}
			if got, times := sites.stories(name); got != 3 || times != 3 || warns(done, crawl.WarnConsentWall) {
				t.Errorf("it got %d stories in %d requests, and warned of %+v: %q", got, times, done.Warnings, web.take(""))
			}
		})
	}
}

func TestASignedInCrawlAgreesToNothingButTakesItsUsersConsent(t *testing.T) {
	sites := &walledSites{shown: map[string]int{}}
	web := newScriptedWeb(t, sites.ServeHTTP)
	for _, name := range []string{"redirect", "reload", "form", "call", "link", "post"} {
		for _, c := range [][2]string{{"member", crawl.ClicksSafe}, {"member", crawl.ClicksAll}, {"agreed", crawl.ClicksSafe}} {
			cookie, clicks := c[0], c[1]
			request := localtest.Hasty("http://" + name + ".test/")
			request.Posts, request.Clicks = new(crawl.PostsAll), new(clicks)
			request.Session = []byte(`{"cookies": [{"name": "` + cookie + `", "value": "4f1c9a77b2e05d38a6", "domain": "` + name + `.test", "path": "/"}]}`)
			done := web.Finished(t, request)
			sent := slices.ContainsFunc(web.take(""), func(line string) bool { return strings.Contains(line, "/agree") })
			if got, _ := sites.stories(name); sent || (got == 3) != (cookie == "agreed") || strings.Contains(adviceOf(done, crawl.WarnConsentWall), "your own browser") != (got == 0) {
				t.Errorf("%s, with the cookie %s: it got %d stories, agreed: %t, and warned of %+v", name, cookie, got, sent, done.Warnings)
			}
			if advice := adviceOf(done, crawl.WarnClickWithheld); advice != "" && !strings.Contains(advice, "your own browser") {
				t.Errorf("%s, with the cookie %s and clicks %s: nothing in this advice helps: %s", name, cookie, clicks, advice)
			}
		}
	}
}

func TestANoticeThatOnlyTheBrowserMindsCostsNoRequest(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, `<!DOCTYPE html><p>`+strings.Repeat("The text. ", 20)+`</p><dialog id=d class=cookies>We use cookies.`+button(setCookie+`location.reload()`)+`</dialog><script>document.cookie || d.show()</script>`)
	})
	done := web.Finished(t, localtest.Hasty("http://a.test/page"))
	if got := web.take("GET a.test/page"); len(got) != 1 || warns(done, crawl.WarnConsentWall) {
		t.Errorf("it fetched %q, and warned of %+v", got, done.Warnings)
	}
}

// Such a page looks like a wall that hides its notice, and only asking again tells them apart.
func TestANoticeOnAnAlmostEmptyPageCostsOneRequestAndNoWarning(t *testing.T) {
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, `<!DOCTYPE html><p>The text.</p><dialog id=d class=cookies>We use cookies.`+button(setCookie+`location.reload()`)+`</dialog><script>document.cookie || d.show()</script>`)
	})
	done := web.Finished(t, localtest.Hasty("http://a.test/page"))
	if got := web.take("GET a.test/page"); len(got) != 2 || warns(done, crawl.WarnConsentWall) {
		t.Errorf("it fetched %q, and warned of %+v", got, done.Warnings)
	}
}

func TestAnOrdinaryBannerOrSwitchIsNoWall(t *testing.T) {
	const language = `<button onclick="document.cookie = 'lang=de;path=/'; location.reload()">Deutsch</button>`
	banner := func(script string) string {
		return `<div id=banner class=cookies style="position:fixed;bottom:0;transition:all 9s">We use cookies.` + button(setCookie+script) + `</div>`
	}
	const tellSite = `fetch('/l' + 'og', {method: 'POST', body: 'yes'});`
	extras := map[string]string{
		"hides":    banner(`banner.remove()`),
		"fades":    banner(tellSite + `banner.style.opacity = 0`),
		"slides":   banner(tellSite + `banner.style.transform = 'translateY(200%)'`),
		"language": language,
		"form":     `<form class=cookies method=post action=/agree>We use cookies.<button>Accept all</button></form><p>` + strings.Repeat("Some text. ", 20),
	}
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		switch extra := extras[strings.TrimSuffix(r.Host, ".test")]; r.URL.Path {
		case "/":
			http.Redirect(w, r, "/en/", http.StatusFound)
		case "/members":
			http.Redirect(w, r, "/door?next=/members", http.StatusFound)
		case "/en/":
			fmt.Fprint(w, `<!DOCTYPE html><p>The home page.</p><a href=/members>a</a> <a href=/story/a>b</a> <a href=/story/b>c</a>`+extra)
		case "/door":
			fmt.Fprint(w, `<!DOCTYPE html><p>Who are you?</p><input type=password>`+extra)
		case "/story/a", "/story/b":
			fmt.Fprint(w, `<!DOCTYPE html><p>The text of `+r.URL.Path+`</p>`+extra)
		default:
			http.NotFound(w, r)
		}
	})
	for name := range extras {
		done := web.Finished(t, localtest.Hasty("http://"+name+".test/"))
		if got := web.take(""); len(slices.Compact(slices.Clone(got))) < len(got) || warns(done, crawl.WarnConsentWall) {
			t.Errorf("%s: it sent %q, and warned of %+v", name, got, done.Warnings)
		}
	}
}

func (s *walledSites) change(latest, failing string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest, s.failing = latest, failing
	clear(s.shown)
}

func TestALaterCrawlOfOnlyNewPagesPassesTheWallAgain(t *testing.T) {
	sites := &walledSites{shown: map[string]int{}}
	web := newScriptedWeb(t, sites.ServeHTTP)
	for _, name := range []string{"redirect", "reload", "form", "call", "inner", "innerone", "innerdrawn"} {
		must(web.Operator.CreateCollection(t.Context(), api.CollectionRequest{Name: name}))
		request := localtest.Hasty("http://" + name + ".test/")
		request.Collection, request.Posts, request.OnlyNew = name, new(crawl.PostsAll), api.Nullable[api.OnlyNewRequest]{Sent: true, Value: &api.OnlyNewRequest{}}
		sites.change("", "")
		web.Finished(t, request)
		web.take("")
		sites.change("new", "")
		done := web.Finished(t, request)
		if got := web.take("GET " + name + ".test/story/"); sites.shown["http://"+name+".test/story/new"] != 1 || slices.ContainsFunc(got, func(line string) bool { return !strings.HasSuffix(line, "/new") }) {
			t.Errorf("%s: it sent %q, and warned of %+v", name, got, done.Warnings)
		}
	}
}

func TestACrawlThatPressesNoButtonWarnsOfAWall(t *testing.T) {
	sites := &walledSites{shown: map[string]int{}}
	web := newScriptedWeb(t, sites.ServeHTTP)
	for _, name := range []string{"redirect", "reload", "frametop", "formbare", "innerone", "innerother", "refusal"} {
		for _, setting := range []string{"render", "clicks"} {
			request := localtest.Hasty("http://" + name + ".test/")
			if setting == "render" {
				request.Render = new(crawl.RenderOff)
			} else {
				request.Clicks = new(crawl.ClicksNone)
			}
			// Its advice is the defaults, with which TestACrawlPassesAWallOrGivesAdviceThatDoes crawls.
			if done := web.Finished(t, request); !strings.Contains(adviceOf(done, crawl.WarnConsentWall), setting+" set to") {
				t.Errorf("%s, without %s: it warned of %+v", name, setting, done.Warnings)
			}
		}
	}
}

func TestARetryGetsThePagesThatFailedBehindAWall(t *testing.T) {
	sites := &walledSites{shown: map[string]int{}}
	web := newScriptedWeb(t, sites.ServeHTTP)
	for _, name := range []string{"redirect", "reload", "inner"} {
		for _, path := range []string{"/story/a", "/"} {
			if path == "/" && walls[name].homeFree {
				continue
			}
			sites.change("", path)
			done := web.Finished(t, localtest.Hasty("http://"+name+".test/"))
			web.take("")
			sites.change("", "")
			done = web.Await(t, must(web.Operator.RetryCrawl(t.Context(), done.ID, api.CrawlPatch{})).ID)
			if got, _ := sites.stories(name); sites.shown["http://"+name+".test"+path] == 0 || path == "/" && got != 3 {
				t.Errorf("%s%s: it sent %q, and warned of %+v", name, path, web.take(""), done.Warnings)
			}
		}
	}
}

func TestAPageDoesNotChangeBecauseOnlySomeCrawlsMeetItsNotice(t *testing.T) {
	sites := &walledSites{shown: map[string]int{}}
	web := newScriptedWeb(t, func(w http.ResponseWriter, r *http.Request) {
		sites.ServeHTTP(w, r)
		sites.mu.Lock()
		defer sites.mu.Unlock()
		if _, refusal := r.Cookie("agreed"); refusal == nil && r.URL.Path == "/story/a" && sites.latest != "" {
			fmt.Fprint(w, "<p>Corrected.")
		}
	})
	c := web.Operator
	if _, err := c.CreateCollection(t.Context(), api.CollectionRequest{Name: "news"}); err != nil {
		t.Fatal(err)
	}
	for run, seed := range []string{"/", "/story/a", "/", "/story/a"} { // Only the seed meets the notice.
		sites.mu.Lock()
		sites.latest = map[bool]string{true: "a"}[run == 3]
		sites.mu.Unlock()
		request := localtest.Hasty("http://reload.test" + seed)
		request.Collection, request.Scope.Kind = "news", new("host")
		web.Finished(t, request)
	}
	localtest.AwaitIndex(t, c, "news")
	list, err := c.Changes(t.Context(), "news", api.ChangeQuery{})
	if all := list.Changes; err != nil || len(all) != 1 || all[0].URL != "http://reload.test/story/a" || all[0].WordsAdded != 1 || all[0].WordsRemoved != 0 {
		t.Errorf("%+v, %v", list, err)
	}
}
