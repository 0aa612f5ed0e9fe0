package capture

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/novelty"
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
	found := foundIn(t, scopeWith(t, pageURL, crawl.WWWTogether, true).SignedIn(), respond(200, `<a href="/s/9"><b>Sign out</b></a>`, isHTML))
	if len(found.Links) > 0 || found.Skips[crawl.SkipAction] != 1 {
		t.Errorf("%+v", found)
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

// BenchmarkMeasure compares a page's cost with the measure, the holder's judgement included, and without it.
// Each corpus is one small crawl, of which the first pages are all read. It takes turns between them, so that both meet the same machine.
func BenchmarkMeasure(b *testing.B) {
	for _, c := range corpora() {
		b.Run(c.name, func(b *testing.B) {
			pages, tracker := c.fetch(b), novelty.New(nil)
			scopes := [2]*crawl.Scope{scopeWith(b, pages[0].URL, crawl.WWWTogether, false), scopeWith(b, pages[0].URL, crawl.WWWTogether, true)}
			var spent [2]time.Duration
			for b.Loop() {
				for i, scope := range scopes {
					began, trail := time.Now(), ""
					for _, x := range pages {
						e := crawl.Entry{URL: x.URL, Via: pages[0].URL, Path: "LLL", Depth: 3, Details: crawl.Details("").With(crawl.Trail, trail)}
						if found, _ := Page(io.Discard, x, Provenance{Entry: e}, scope); found.Sketch != nil {
							trail = tracker.Judge(novelty.Page{Entry: e, Status: x.Status, Sketch: found.Sketch, Links: found.Links}).Trail
						}
					}
					tracker.Take(false)
					tracker = novelty.New(nil)
					spent[i] += time.Since(began)
				}
			}
			perPage := func(d time.Duration) float64 { return float64(d.Microseconds()) / float64(b.N*len(pages)) }
			b.ReportMetric(perPage(spent[0]), "µs/page")
			b.ReportMetric(perPage(spent[1]-spent[0]), "µs-more")
		})
	}
}
