package capture

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/novelty"
	"github.com/harborlight/fairshare/lab/web"
)

func scopeWith(t testing.TB, seed, www string, skipTraps bool) *crawl.Scope {
	rules := crawl.DefaultSpec().Scope
	rules.WWW, rules.SkipTraps = www, skipTraps
	scope, err := crawl.NewScope(rules, []string{seed})
	if err != nil {
		t.Fatal(err)
	}
	return scope
}

func foundIn(t *testing.T, scope *crawl.Scope, response string) Found {
	found, err := Page(io.Discard, exchange(t, response), pageProvenance(), scope)
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func TestAFiltersPageIsNoticedAndLeadsNoFurther(t *testing.T) {
	scope := scopeWith(t, pageURL, crawl.WWWTogether, true)
	const wayPast = `<meta http-equiv=refresh content="5; url=/pass"><a href=/pass2>Go on</a><script>solve()</script>`
	for _, response := range []string{
		respond(200, `<h1>Verify that you are human</h1>`+wayPast, isHTML),
		respond(200, `<h1>Bitte bestätigen Sie, dass Sie kein Roboter sind</h1>`+wayPast, isHTML),
		respond(200, `<script id="anubis_challenge" type="application/json">{}</script>`+wayPast, isHTML),
		respond(200, `<title>Request Rejected</title>Please consult with your administrator.`, isHTML),
		respond(403, `<p>Un momento`+wayPast, isHTML, "cf-mitigated: challenge"),
	} {
		if found := foundIn(t, scope, response); !slices.Contains(found.Warnings, crawl.WarnBotFilter) || len(found.Links) > 0 || found.Scripts != 0 {
			t.Errorf("%q: %+v", response, found)
		}
	}
	for _, body := range []string{
		`<h1>Why sites ask whether you are human</h1><a href=/next>Next</a>`,
		`<h1>Write to us</h1><form><textarea></textarea><div class="g-recaptcha"></div></form><a href=/>Home</a>`,
		`<h1>I am not a robot</h1><script src=/a.js></script><a href=/1>1</a><a href=/2>2</a><a href=/3>3</a>`,
	} {
		if found := foundIn(t, scope, respond(200, body, isHTML)); len(found.Warnings) > 0 || len(found.Links) == 0 {
			t.Errorf("%q: %+v", body, found)
		}
	}
}

func TestOnlyCrawlsThatJudgeContentGetSketches(t *testing.T) {
	for _, response := range []string{respond(200, "<p>Text", isHTML), respond(200, "GIF89a", "Content-Type: image/gif")} {
		sketch := func(www string, skipTraps bool) novelty.Sketch {
			return foundIn(t, scopeWith(t, pageURL, www, skipTraps), response).Sketch
		}
		if sketch(crawl.WWWApart, true) == nil || sketch(crawl.WWWTogether, false) != nil || sketch("", true) != nil {
			t.Errorf("%q", response)
		}
	}
}

func TestALinkIsLeftOutIfItsLabelSignsOut(t *testing.T) {
	scope := scopeWith(t, pageURL, crawl.WWWTogether, true).SignedIn()
	for link, want := range map[string]int64{
		`<a href="/s/9"><b>Sign out</b></a>`:                 1,
		`<a href="/s/9">Logout [ anna7 ]</a>`:                1,
		`<a title="Sign out" href="/s/9"><i></i></a>`:        1,
		`<a href="/s/9"><svg aria-label=Abmelden></svg></a>`: 1,
		`<a href="/?id=4&logintype=logout">Go</a>`:           1,
		`<a href="/?tag=logout">Go</a>`:                      0,
		`<a href="/?title=Logout">Go</a>`:                    0,
		`<a href="/s/9">Log out of your old life</a>`:        0,
	} {
		if found := foundIn(t, scope, respond(200, link, isHTML)); (len(found.Links) == 0) != (want == 1) || found.Skips[crawl.SkipAction] != want {
			t.Errorf("%s: %+v", link, found)
		}
	}
}

func TestAnAliasHasTheEntryThatItsRecordGives(t *testing.T) {
	var record bytes.Buffer
	entry, err := Alias(&record, pageProvenance(), "http://a.test/original", time.UnixMilli(1e12).UTC())
	scanned, scanErr := index.Scan(&record)
	if err != nil || scanErr != nil || index.Decode(string(scanned)) != entry {
		t.Errorf("%+v (%v), but a scan gives %+v (%v)", entry, err, index.Decode(string(scanned)), scanErr)
	}
}

// BenchmarkMeasure crawls a site, and takes each page with the measure, the holder's part included, and without it.
func BenchmarkMeasure(b *testing.B) {
	synthetic, err := web.Listen("127.0.0.1:0", nil)
	if err != nil {
		b.Fatal(err)
	}
	defer synthetic.Close()
	for _, site := range []web.Site{{Name: "standard"}, {Name: "small", KB: 2, Links: 4, Fresh: 2}} {
		graph := site.Graph()
		b.Run(site.Name, func(b *testing.B) { measureCrawl(b, graph.URL(web.Seed), synthetic.Address()) })
	}
	b.Run("manual", func(b *testing.B) {
		server := httptest.NewServer(http.FileServerFS(manual(b)))
		defer server.Close()
		measureCrawl(b, "http://manual.test/", server.Listener.Addr().String())
	})
}

func measureCrawl(b *testing.B, seed, address string) {
	const mostPages = 10_000
	client, err := fetch.NewClient(fetch.Config{ConnectTo: []string{"*.test=" + address}})
	if err != nil {
		b.Fatal(err)
	}
	defer client.Close()
	scopes := [2]*crawl.Scope{scopeWith(b, seed, crawl.WWWTogether, false), scopeWith(b, seed, crawl.WWWTogether, true)}
	var spent [2]time.Duration
	pages := 0
	for b.Loop() {
		tracker, queue, seen := novelty.New(nil), []crawl.Entry{{URL: seed}}, map[string]bool{seed: true}
		for i := 0; i < min(len(queue), mostPages); i, pages = i+1, pages+1 {
			e := queue[i]
			e.Details = tracker.Brief(e)
			x, err := client.Do(b.Context(), fetch.Request{URL: e.URL, UserAgent: "fairshare/1 crawl/0123456789abcdef"})
			if err != nil {
				b.Fatal(err)
			}
			var verdict novelty.Verdict
			for _, turn := range []int{i % 2, 1 - i%2} { // The second finds the page in the cache.
				began := time.Now()
				if found, _ := Page(io.Discard, x, Provenance{Entry: e}, scopes[turn]); turn == 1 {
					verdict = tracker.Judge(novelty.Page{Entry: e, Status: x.Status, Sketch: found.Sketch, Links: found.Links})
					tracker.Take(false)
				}
				spent[turn] += time.Since(began)
			}
			if x.Close(); verdict.Dropped > 0 {
				b.Fatalf("%s lost links", e.URL)
			}
			e.Details = e.Details.With(crawl.Trail, verdict.Trail)
			for link := range verdict.Links.Each() {
				if !seen[string(link.URL)] {
					seen[string(link.URL)], queue = true, append(queue, e.Follow(link))
				}
			}
		}
	}
	b.ReportMetric(float64(pages/b.N), "pages")
	b.ReportMetric(float64(spent[0].Microseconds())/float64(pages), "µs/page")
	b.ReportMetric(100*(spent[1].Seconds()/spent[0].Seconds()-1), "%more")
}

func TestAPageThatIsOnlyNamedLikeATestKeepsItsLinks(t *testing.T) {
	scope := scopeWith(t, pageURL, crawl.WWWTogether, true)
	for body, warns := range map[string]bool{
		`<title>Are you human?</title><a href=/en/>English</a><a href=/fr/>Français</a><script src=/a.js></script>`: false,
		`<p>I am not a robot, I said.<a href=/poems>More</a><iframe src=/reading></iframe>`:                         false,
		`<h1>Are you human?</h1><form><input name=q></form><a href=/rooms>Enter</a>`:                                true,
	} {
		found := foundIn(t, scope, respond(200, body, isHTML))
		if links := found.Links.Without(func(link crawl.Link) bool { return link.Hop != crawl.HopLink }); len(links) == 0 || (len(found.Warnings) > 0) != warns {
			t.Errorf("%q: %+v", body, found)
		}
	}
}
