package dashboard_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// codesOf returns the constants of a type in package crawl.
func codesOf(t *testing.T, kind string) (codes []string) {
	for _, file := range must(filepath.Glob("../../crawl/*.go")) {
		for _, found := range regexp.MustCompile(kind+` = "(\w+)"`).FindAllSubmatch(must(os.ReadFile(file)), -1) {
			codes = append(codes, string(found[1]))
		}
	}
	if len(codes) == 0 {
		t.Errorf("the constants of %s have moved", kind)
	}
	return codes
}

func TestTheDashboardSpeaksTheUsersWordsAndNotTheAPIs(t *testing.T) {
	cluster, b := open(t)
	b.js(`void Promise.all(["settings", "patterns"].map((name) => import("/static/" + name + ".js"))).then((all) => Object.assign(window, ...all))`)
	localtest.Eventually(t, "the modules are there", func() bool { return b.js(`typeof inWords`) == "function" })

	titles := string(must(os.ReadFile("static/format.js")))
	for _, code := range slices.Concat(codesOf(t, "WarningCode"), codesOf(t, "Skip")) {
		if !strings.Contains(titles, "\n  "+code+": ") {
			t.Errorf("format.js has no words for %s", code)
		}
	}
	for _, code := range codesOf(t, "WarningCode") {
		advice := b.js(`inWords(%q)`, crawl.WarningCode(code).Advice())
		if name := regexp.MustCompile(`[a-z]_[a-z]|scope\.[a-z]|[^”] set to|set \w+ to`).FindString(advice); name != "" {
			t.Errorf("no form has what this names, at %q: %s", name, advice)
		}
	}

	for _, c := range []struct{ typed, leaves, keeps string }{
		{"*calendar*", "http://a.test/my-calendar/2027", "http://a.test/calenda"},
		{"*.pdf", "http://a.test/a.pdf", "http://a.test/apdf"},
		{"/news/*/print", "http://a.test/news/7/print", "http://a.test/news/7"},
		{"?page=", "http://a.test/?page=2", "http://a.test/homepage="},
		{"HTTPS://WWW.A.test:443/find?q=a+b&tags[]=(1)#top", "http://a.test/find?q=a+b&tags[]=(1)&page=2", "http://a.test/find"},
		{"https://a.test", "https://www.a.test/x", "https://a.test.example/"},
		{"https://*.a.test/", "http://ads.a.test/x", "http://b.test/"},
		{"http://bücher.test/für sie", "http://bücher.test/für sie/1", "http://bücher.test/"},
		{"für sie", "http://a.test/für sie", "http://a.test/fur"},
		{`re:\.pdf$`, "http://a.test/a.pdf", "http://a.test/a.pdf.html"},
	} {
		pattern := regexp.MustCompile(b.js(`toPattern(%q)`, c.typed))
		if !pattern.MatchString(must(weburl.Normalize(c.leaves))) || pattern.MatchString(must(weburl.Normalize(c.keeps))) {
			t.Errorf("%+v became %s", c, pattern)
		}
		if again := b.js(`toPattern(fromPattern(%q))`, pattern); again != pattern.String() {
			t.Errorf("a form would turn %s into %s", pattern, again)
		}
	}

	// The table of settings has the API's defaults, and each field that a crawl shows.
	usual := must(json.Marshal(must(cluster.Operator.CreateCrawl(t.Context(), api.CrawlRequest{Seeds: []string{localtest.Seed("a.test", 1)}})).Spec))
	if wrong := b.js(`((crawl) => Object.entries(crawl)
		.flatMap(([name, value]) => (value?.constructor === Object ? Object.keys(value).map((inner) => name + "." + inner) : name))
		.filter((path) => path !== "seeds" && (!settings[path] || String(valueOf(crawl, settings[path]) ?? "") !== String(settings[path].usual ?? ""))).join())(%s)`, usual); wrong != "" {
		t.Errorf("settings.js lacks these, or has other defaults: %s", wrong)
	}

	b.signIn(cluster.Token)
	b.press("New crawl")
	b.fill("Seeds", "a.test")
	b.fill("Seconds between pages", "90000"+kb.Enter)
	b.sees("it can be at most 86,400 s")
	b.press("Scope and politeness")
	b.fill("Leave out URLs that contain", `\.pdf$`)
	b.press("Start crawl")
	b.sees("put re: before it")
}
