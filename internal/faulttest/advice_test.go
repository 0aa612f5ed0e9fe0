package faulttest

// These tests do what warnings advise. Package lint lists the tests of every warning's advice.

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// rawPause stands for ten seconds of silence in a raw answer.
const rawPause = "<pause>"

func sendRaw(conn io.Writer, answer string) {
	wait := 10 * ms
	for piece := range strings.SplitSeq(answer, rawPause) {
		time.Sleep(wait)
		if _, err := io.WriteString(conn, piece); err != nil {
			return
		}
		wait = 10 * second
	}
}

// rawAnswer is a response with some more header lines.
func rawAnswer(status int, body string, lines ...string) string {
	head := strings.Join(append(lines, "Connection: close", fmt.Sprint("Content-Length: ", len(body))), "\r\n")
	if !strings.Contains(head, "Content-Type") {
		head += "\r\nContent-Type: text/html"
	}
	return fmt.Sprintf("HTTP/1.1 %d X\r\n%s\r\n\r\n%s", status, head, body)
}

func rawPage(body string) string { return rawAnswer(http.StatusOK, "<html><p>Some words.</p>"+body) }

func rawLink(target string) string { return rawPage(`<a href="` + target + `">more</a>`) }

func rawRobots(rules string) string {
	return rawAnswer(http.StatusOK, "User-agent: *\n"+rules, "Content-Type: text/plain")
}

// rawSite has responses by host and path, such as "a.test/", or "a.test*" for all of a host. Any other URL is a page without links.
type rawSite map[string]string

// An adviceCase is a crawl that warns and lacks a page, and the step that its warning advises.
type adviceCase struct {
	code       crawl.WarningCode
	name, says string // says is a part of the advice, and names the step

	site     rawSite
	guard    func(*http.Request) string // may answer in the site's place
	settings string                     // of the first crawl, whose seed is http://a.test/
	goal     string                     // if the page is not http://a.test/goal

	mended   rawSite  // what the site answers once the first crawl has ended
	renderer bool     // a renderer starts then
	retry    string   // the body of a retry. Without one the user crawls again:
	again    string   // with these settings, if not the first ones,
	seeds    []string // and these seeds, if not the first one
}

const (
	usualSettings = `"weight": 1`
	noAnswer      = "\r\n"
	goalLink      = `<a href="/goal">more</a>`
	noFollow      = `<meta name=robots content=nofollow>`
	withPassword  = `"headers": {"Authorization": "Bearer 4f1c9a77b2e05d38a6"}`
)

func withSession(host, value string) string {
	return `"session": {"cookies": [{"name": "sid", "value": "` + value + `", "domain": "` + host + `", "path": "/"}]}`
}

// membersOnly shows the link to the goal only if a request for /members has a header with a value.
func membersOnly(header, value string) func(*http.Request) string {
	return func(r *http.Request) string {
		if r.URL.Path == "/members" && strings.Contains(r.Header.Get(header), value) {
			return rawPage(goalLink + `<a href="/logout">Log out</a>`)
		}
		return ""
	}
}

// checkingCookies sends a visitor of /goal through /check, which finds the way back in a cookie.
func checkingCookies(r *http.Request) string {
	switch cookies := r.Header.Get("Cookie"); {
	case r.URL.Path == "/goal" && !strings.Contains(cookies, "checked=1"):
		return rawAnswer(http.StatusFound, "", "Location: /check", "Set-Cookie: back=/goal; Path=/")
	case r.URL.Path == "/check" && strings.Contains(cookies, "back=/goal"):
		return rawAnswer(http.StatusFound, "", "Location: /goal", "Set-Cookie: checked=1; Path=/")
	}
	return ""
}

func adviceCases() []adviceCase {
	home, goal := rawSite{"a.test/": rawLink("/goal")}, rawSite{"a.test/goal": rawPage("")}
	behindNext := func(target string) rawSite {
		return rawSite{"a.test/": rawLink("/next"), "a.test/next": rawLink(target)}
	}
	twoSteps := behindNext("/goal")
	illustrated := rawSite{"a.test/": rawLink("/next"), "a.test/next": rawPage(`<img src="/goal">`)}
	withGoal := func(answer string) rawSite { return rawSite{"a.test/": rawLink("/goal"), "a.test/goal": answer} }
	longPage := rawPage(strings.Repeat("More words. ", 500) + goalLink)
	linksToLong := rawSite{"a.test/": rawLink("/long"), "a.test/long": longPage}
	forbidden := rawSite{"a.test/": rawLink("/goal"), "a.test/robots.txt": rawRobots("Disallow: /goal")}
	admitted := rawSite{"a.test/robots.txt": rawRobots("Disallow:")}
	longURL, wikiEditor := "http://a.test/a/b/a/b/a/b/a/b/a/b/goal", "http://a.test/index.php?title=Goal&action=edit"
	const ignoringNofollow, skippingNoTraps = `"politeness": {"nofollow": "ignore"}`, `"scope": {"skip_traps": false}, "limits": {"max_pages": 100}`
	return []adviceCase{
		{code: crawl.WarnSeedFailed, name: "no answer", says: "retry", site: rawSite{"a.test*": noAnswer}, mended: rawSite{"a.test*": "", "a.test/": rawLink("/goal")}, retry: "{}"},
		{code: crawl.WarnSeedFailed, name: "500", says: "retry", settings: `"limits": {"host_patience_s": 60}`, site: rawSite{"a.test/": rawAnswer(500, "")}, mended: home, retry: "{}"},
		{code: crawl.WarnSeedFailed, name: "redirect to no page", says: "new crawl", site: rawSite{"a.test/": rawAnswer(302, "", "Location: /gone"), "a.test/gone": rawAnswer(404, "")}, mended: home},
		{code: crawl.WarnSeedBlocked, name: "robots", says: "retry", site: rawSite{"a.test/": rawLink("/goal"), "a.test/robots.txt": rawRobots("Disallow: /")}, mended: admitted, retry: "{}"},
		{code: crawl.WarnSeedNofollow, says: "nofollow set to ignore", site: rawSite{"a.test/": rawPage(noFollow + goalLink)}, again: ignoringNofollow},
		{code: crawl.WarnNofollow, says: "nofollow set to ignore", site: rawSite{"a.test/": rawLink("/next"), "a.test/next": rawPage(noFollow + goalLink)}, again: ignoringNofollow},
		{
			code: crawl.WarnSeedLeadsNowhere, says: "as seeds", goal: "http://b.test/goal", seeds: []string{"http://b.test/"},
			site: rawSite{"a.test/": rawLink("http://b.test/"), "b.test/": rawLink("/goal")},
		},
		{
			code: crawl.WarnSeedInFolder, says: "home page as a seed", goal: "http://b.test/goal", seeds: []string{"http://b.test/"},
			site: rawSite{"a.test/": rawAnswer(301, "", "Location: http://b.test/choir/"), "b.test/choir/": rawLink("/"), "b.test/": rawLink("/goal")},
		},
		{code: crawl.WarnURLFailed, name: "no answer", says: "Retry", site: withGoal(noAnswer), mended: goal, retry: "{}"},
		{code: crawl.WarnURLFailed, name: "500", says: "Retry", site: withGoal(rawAnswer(500, "")), mended: goal, retry: "{}"},
		{code: crawl.WarnURLBlocked, name: "403", says: "retry", site: withGoal(rawAnswer(403, "")), mended: goal, retry: "{}"},
		{code: crawl.WarnURLBlocked, name: "robots", says: "retry", site: forbidden, mended: admitted, retry: "{}"},
		{
			code: crawl.WarnHostGivenUp, says: "Retry", settings: `"limits": {"host_patience_s": 60}, "scope": {"include": ["b.test"]}`, goal: "http://b.test/goal", retry: "{}",
			site: rawSite{"a.test/": rawLink("http://b.test/goal"), "b.test*": noAnswer}, mended: rawSite{"b.test*": ""},
		},
		{
			code: crawl.WarnEmbedsGivenUp, says: "Retry", settings: `"limits": {"embed_wait_s": 5}`, goal: "http://b.test/goal.png", retry: "{}",
			site: rawSite{"a.test/": rawPage(`<img src="http://b.test/goal.png">`), "b.test*": rawAnswer(503, "")}, mended: rawSite{"b.test*": ""},
		},
		{code: crawl.WarnTruncated, name: "limit", says: "higher limit", site: linksToLong, settings: `"limits": {"max_body_bytes": 1000}`, retry: `{"limits": {"max_body_bytes": 100000}}`},
		{code: crawl.WarnTruncated, name: "broke off", says: "retry", site: rawSite{"a.test/": rawLink("/long"), "a.test/long": longPage[:1000]}, mended: linksToLong, retry: "{}"},
		{code: crawl.WarnEmbedsLeft, name: "higher limit", says: "higher limit", site: illustrated, settings: `"limits": {"max_pages": 2}`, again: `"limits": {"max_pages": 3}`},
		{code: crawl.WarnEmbedsLeft, name: "other limit", says: "max_pages_per_host", site: illustrated, settings: `"limits": {"max_pages": 2}`, again: `"limits": {"max_pages_per_host": 2}`},
		{code: crawl.WarnBotFilter, says: "retry", site: withGoal(rawAnswer(403, "<html><title>Just a moment</title><script>window._cf_chl_opt = {}</script>")), mended: goal, retry: "{}"},
		{
			code: crawl.WarnTruncated, name: "time", says: "higher limit", settings: `"limits": {"fetch_timeout_ms": 15000}`, retry: `{"limits": {"fetch_timeout_ms": 60000}}`,
			site: rawSite{"a.test/": rawLink("/long"), "a.test/long": longPage[:1000] + rawPause + longPage[1000:2000] + rawPause + longPage[2000:]},
		},
		{
			code: crawl.WarnFilesLeftOut, says: "any_host", site: behindNext("http://b.test/goal.pdf"), goal: "http://b.test/goal.pdf",
			settings: `"scope": {"linked_files": "in_scope"}`, again: `"scope": {"linked_files": "any_host"}`,
		},
		{
			code: crawl.WarnLive, says: "fetch_timeout_ms", again: `"limits": {"fetch_timeout_ms": 600000}`,
			site: rawSite{"a.test/": rawLink("/slow"), "a.test/slow": "HTTP/1.1 200 OK\r\nContent-Type: text/html\r\n\r\n<html>" + strings.Repeat(strings.Repeat("More words. ", 2000)+rawPause, 15) + goalLink},
		},
		{
			code: crawl.WarnRedirectLoop, says: "as seeds", seeds: []string{"http://a.test/goal"}, guard: checkingCookies,
			site: rawSite{"a.test/": rawPage(`<img src="/check"><a href="/next">more</a>`), "a.test/next": rawLink("/goal")},
		},
		{
			code: crawl.WarnSearchCutShort, says: "as seeds", seeds: []string{"http://a.test/", "http://a.test/goal"},
			site: rawSite{"a.test/": rawLink("/damaged"), "a.test/damaged": rawAnswer(200, "\x1f\x8b\x08 is no gzip", "Content-Encoding: gzip")},
		},
		{code: crawl.WarnTrapSuspected, name: "growing, as a seed", says: "as seeds", site: behindNext(longURL), goal: longURL, seeds: []string{longURL}},
		{code: crawl.WarnTrapSuspected, name: "growing", says: "skip_traps", site: behindNext(longURL), goal: longURL, again: skippingNoTraps},
		{code: crawl.WarnTrapSuspected, name: "wiki, as a seed", says: "as seeds", site: behindNext(wikiEditor), goal: wikiEditor, seeds: []string{wikiEditor}},
		{code: crawl.WarnTrapSuspected, name: "wiki", says: "skip_traps", site: behindNext(wikiEditor), goal: wikiEditor, again: skippingNoTraps},
		{
			code: crawl.WarnActionSkipped, says: "scope.include", site: behindNext("/logout"), goal: "http://a.test/logout",
			settings: withPassword, again: withPassword + `, "scope": {"include": ["/logout"]}`,
		},
		{
			code: crawl.WarnTiles, name: "another spelling", says: "URLs as seeds", goal: "http://a.test/i/512,0,512,512/512,512/0/default.jpg", seeds: []string{"http://a.test/i/512,0,512,512/512,512/0/default.jpg"},
			site: rawSite{"a.test/": rawPage(`<img src="/i/1024,0,1024,1024/512,512/0/default.jpg">`)},
		},
		{
			code: crawl.WarnTiles, name: "computed", says: "URLs as seeds", goal: "http://a.test/z/TileGroup0/1-1-0.jpg", seeds: []string{"http://a.test/z/TileGroup0/1-1-0.jpg"},
			settings: `"render": "off"`, site: rawSite{"a.test/": rawPage(`<script>show({type: "zoomifytileservice", width: w, height: h, tilesUrl: "/z/"})</script>`)},
		},
		{code: crawl.WarnDepthLimit, says: "higher limit", site: twoSteps, settings: `"scope": {"max_depth": 1}`, again: `"scope": {"max_depth": 2}`},
		{code: crawl.WarnHostLimit, says: "higher limit", site: twoSteps, settings: `"limits": {"max_pages_per_host": 2}`, again: `"limits": {"max_pages_per_host": 3}`},
		{code: crawl.WarnDomainLimit, says: "higher limit", site: twoSteps, settings: `"limits": {"max_pages_per_domain": 2}`, again: `"limits": {"max_pages_per_domain": 3}`},
		{code: crawl.WarnCrawlLimit, says: "higher limit", site: twoSteps, settings: `"limits": {"max_bytes": 1}`, again: `"limits": {"max_bytes": 1000000}`},
		{
			code: crawl.WarnHeadersNotSent, says: "seed", settings: withPassword, goal: "http://www.a.test/goal", seeds: []string{"http://a.test/", "http://www.a.test/"},
			site: rawSite{"a.test/": rawLink("http://www.a.test/members")}, guard: membersOnly("Authorization", "Bearer"),
		},
		{
			code: crawl.WarnSessionNotSent, says: "seed", settings: withSession("b.test", "5eed4711f00d") + `, "scope": {"include": ["b.test"]}`,
			goal: "http://b.test/goal", seeds: []string{"http://a.test/", "http://b.test/"},
			site: rawSite{"a.test/": rawLink("http://b.test/members")}, guard: membersOnly("Cookie", "5eed4711f00d"),
		},
		{
			code: crawl.WarnSessionEnded, says: "new session", settings: withSession("a.test", "5eed4711f00d"), again: withSession("a.test", "f00d5eed0815"), guard: membersOnly("Cookie", "f00d5eed0815"),
			site: rawSite{"a.test/": rawPage(`<a href="/members">Members</a><a href="/logout">Log out</a>`), "a.test/members": rawPage(`<a href="/login">Log in</a>`)},
		},
		{
			code: crawl.WarnNeedsBrowser, says: "render set to auto", renderer: true, goal: "http://o.news.test/data/", seeds: []string{"http://o.news.test/"},
			settings: `"seeds": ["http://o.news.test/"]`, again: `"render": "auto"`, site: rawSite{"o.news.test/": rawAnswer(200, `<html><div id=app></div><script src="/app.js"></script>`)},
		},
		{
			code: crawl.WarnNotRendered, says: "ask the operator for more", renderer: true, goal: "http://o.news.test/data/", seeds: []string{"http://o.news.test/"},
			settings: `"seeds": ["http://o.news.test/"], "render": "all"`, again: `"render": "all"`,
			site: rawSite{"o.news.test/": rawPage(strings.Repeat("More words. ", 100) + `<script src="/app.js"></script>`)},
		},
	}
}

// openRaw serves a case's site at all the hosts that cases use.
func (n *newsroom) openRaw(site rawSite, guard func(*http.Request) string) {
	answer := func(r *http.Request) (own string) {
		if guard != nil {
			own = guard(r)
		}
		usual := rawPage(r.Host + r.URL.Path)
		if r.URL.Path == "/robots.txt" {
			usual = rawAnswer(http.StatusNotFound, "")
		}
		return cmp.Or(own, site[r.Host+"*"], site[r.Host+r.URL.Path], usual)
	}
	n.edit(func() {
		for host := range strings.FieldsSeq("a.test www.a.test sso.a.test b.test o.news.test") {
			n.outlets[host] = &outlet{raw: answer}
		}
	})
}

// crawlSeeds runs a crawl to its end. Its settings may name seeds in place of these.
func (n *newsroom) crawlSeeds(seeds []string, settings string) (c api.Crawl) {
	n.Helper()
	if !strings.Contains(settings, `"seeds"`) {
		settings = fmt.Sprintf(`"seeds": ["%s"], %s`, strings.Join(seeds, `", "`), settings)
	}
	n.call("POST /v1/crawls", "{"+settings+"}", &c)
	return n.ended(c)
}

// hasSaved reports whether a crawl has saved a URL with the status 200.
func (n *newsroom) hasSaved(c api.Crawl, url string) bool {
	lines := strings.Split(strings.ReplaceAll(n.ask(&n.api, "GET /v1/crawls/"+c.ID+"/cdxj", "").Body.String(), `\u0026`, "&"), "\n")
	return slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, `"`+url+`"`) && strings.Contains(line, `"200"`) })
}

// adviceOf returns "" if a crawl lacks the warning.
func adviceOf(c api.Crawl, code crawl.WarningCode) string {
	for _, w := range c.Warnings {
		if w.Code == code {
			return w.Advice
		}
	}
	return ""
}

func TestAUserWhoFollowsAWarningsAdviceGetsThePage(t *testing.T) {
	for _, kind := range []string{"crawl", "watch"} {
		for _, c := range append(adviceCases(), furtherAdviceCases()...) {
			t.Run(strings.TrimSpace(fmt.Sprint(kind, " ", c.code, " ", c.name)), func(t *testing.T) {
				t.Parallel()
				inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) { c.follow(n, kind == "watch") })
			})
		}
	}
}

func (c adviceCase) follow(n *newsroom, isWatch bool) {
	site, seeds, goal := maps.Clone(c.site), []string{"http://a.test/"}, cmp.Or(c.goal, "http://a.test/goal")
	n.openRaw(site, c.guard)
	common := `, "collection": "news"`
	if isWatch {
		common += ", " + onlyNew
	}
	first := n.crawlSeeds(seeds, cmp.Or(c.settings, usualSettings)+common)
	if !strings.Contains(adviceOf(first, c.code), c.says) || n.hasSaved(first, goal) {
		n.Fatalf("the first crawl has the page already, or does not advise %q: %+v, %+v", c.says, first.Progress, first.Warnings)
	}
	if n.edit(func() { maps.Copy(site, c.mended) }); c.renderer {
		n.restart("r0")
		time.Sleep(2 * timing.RenewEvery) // Workers hear of a cluster's first renderer with their next reports.
	}
	if c.seeds != nil {
		seeds = c.seeds
	}
	var next api.Crawl
	if c.retry != "" {
		n.call("POST /v1/crawls/"+first.ID+"/retry", c.retry, &next)
		next = n.ended(next)
	} else {
		if strings.Contains(adviceOf(first, c.code), "without only_new") {
			common = `, "collection": "news"`
		}
		next = n.crawlSeeds(seeds, cmp.Or(c.again, c.settings, usualSettings)+common)
	}
	if !n.hasSaved(next, goal) {
		n.Errorf("the advice has not got %s: %+v, %+v", goal, next.Progress, next.Warnings)
	}
}

func TestAProtectedFilmIsWarnedOfAndNoSettingIsAdvised(t *testing.T) {
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-KEY:METHOD=SAMPLE-AES,URI=\"skd://key\",KEYFORMAT=\"com.apple.streamingkeydelivery\"\n#EXTINF:4,\n1.ts\n#EXT-X-ENDLIST\n"
		n.openRaw(rawSite{"a.test/": rawPage(`<video src="/film.m3u8">`), "a.test/film.m3u8": rawAnswer(200, playlist, "Content-Type: application/x-mpegURL")}, nil)
		if c := n.crawlSeeds([]string{"http://a.test/"}, usualSettings); !strings.Contains(adviceOf(c, crawl.WarnProtected), "No setting helps") || !n.hasSaved(c, "http://a.test/1.ts") {
			n.Errorf("the crawl has %+v, and warns %+v", c.Progress, c.Warnings)
		}
	})
}

func TestALivePlaylistYieldsOnlyTheSegmentsThatItListsAndTheAdviceSaysSo(t *testing.T) {
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		const playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-MEDIA-SEQUENCE:7\n#EXTINF:4,\n7.ts\n"
		n.openRaw(rawSite{"a.test/": rawPage(`<video src="/live.m3u8">`), "a.test/live.m3u8": rawAnswer(200, playlist, "Content-Type: application/x-mpegURL")}, nil)
		c := n.crawlSeeds([]string{"http://a.test/"}, `"limits": {"fetch_timeout_ms": 600000}`)
		if !strings.Contains(adviceOf(c, crawl.WarnLive), "No setting gets later segments") || c.Progress.Saved != 3 || !n.hasSaved(c, "http://a.test/7.ts") {
			n.Errorf("the crawl has %+v, and warns %+v", c.Progress, c.Warnings)
		}
	})
}

func TestAnotherImportGetsTheFilesThatWereMissingOrBroken(t *testing.T) {
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		sound := oldWARC("cut", "response", 3, true)
		o := n.offer(map[string]string{"cut": sound[:15_000], "away": oldWARC("away", "response", 2, true), "whole": oldWARC("whole", "response", 1, true)})
		imported := func(line, body string) (c api.Crawl) {
			n.call(line, body, &c)
			n.awaitImport(&c, crawl.Finished)
			return c
		}
		list := fmt.Sprintf(`{"wasapi": %q, "collection": "news", "delay_ms": 0}`, o.url("/list/0"))
		n.edit(func() { o.broken["/away"] = http.StatusNotFound })
		if c := imported("POST /v1/imports", list); adviceOf(c, crawl.WarnFileMissing) == "" || adviceOf(c, crawl.WarnFileBroken) == "" {
			n.Fatalf("the import warns %+v", c.Warnings)
		}
		n.wantOld("away", 1998, 0)
		n.wantOld("cut", 1998, 2)

		n.edit(func() { clear(o.broken); clear(o.asked) })
		imported("POST /v1/imports", list)
		if n.wantOld("away", 1998, 2); n.timesAsked(o, "/whole") > 0 {
			n.Error("the second import has fetched a file that was not missing")
		}
		imported("POST /v1/imports?collection=news&name=cut", sound)
		if got := n.ask(&n.public, "GET /library/news/19980102030405id_/"+oldURL("cut", 2), ""); got.Body.String() != "<title>cut 2</title>" {
			n.Errorf("the last page of the sound copy replays as %d %.100q", got.Code, got.Body)
		}
	})
}
