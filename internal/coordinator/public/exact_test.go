package public_test

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/crawl"
)

var exactTimestamp = regexp.MustCompile(`\b\d{23}\b`)

// exactIn returns the exact timestamps in a list.
func exactIn(t *testing.T, list string) []string {
	return exactTimestamp.FindAllString(get(t, 200, list).body, -1)
}

func TestEachOfTwoCapturesInOneSecondHasALink(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	l.imported("news",
		[5]string{"response", "http://a.test/", "01-01", "200 OK", "the first"},
		[5]string{"response", "http://a.test/", "01-01", "200 OK", "the second"},
		[5]string{"response", "http://a.test/", "01-01", "200 OK", "the first"},
		[5]string{"response", "http://a.test/embed", "01-02", "200 OK", "an embed"})
	var later string
	for list, want := range map[string]string{"/timemap/link/": "first second", "/*/": "first second", "/cdx?url=": "first second first", "/cdx?output=json&url=": "first second first"} {
		stamps, bodies := exactIn(t, p+list+"http://a.test/"), []string{}
		for _, stamp := range stamps {
			bodies = append(bodies, strings.TrimPrefix(get(t, 200, p+"/"+stamp+"id_/http://a.test/").body, "the "))
		}
		if strings.Join(bodies, " ") != want {
			t.Fatalf("%s leads by %q to %q", list, stamps, bodies)
		}
		later = stamps[1]
	}
	if listed := must(l.Captures(t.Context(), "news", cdx.Params{URL: "http://a.test/", Limit: 9})); listed[1].ExactTimestamp != later {
		t.Errorf("the API lists %+v", listed)
	}
	if later != "20200101000000742641093" { // Links that have been cited must keep working.
		t.Errorf("the exact timestamp has become %s", later)
	}
	get(t, 200, p+"/"+later+"/http://a.test/").says("the second", 1)
	get(t, 200, p+"/"+later+"id_/http://a.test/embed").says("an embed", 1)
	must(l.CreateBlock(t.Context(), api.BlockRequest{URL: "http://a.test/"}))
	get(t, 451, p+"/"+later+"id_/http://a.test/")
}

func TestAnExactLinkGivesItsOwnRecordAndAShortOneTheNearestGood(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	l.imported("news",
		[5]string{"response", "http://a.test/", "01-01", "200 OK", "January"},
		[5]string{"response", "http://a.test/", "03-01", "503 Busy", "come back"},
		[5]string{"response", "http://a.test/", "03-02", "200 OK", "March"},
		[5]string{"response", "http://a.test/", "06-01", "404 Gone", "gone"},
		[5]string{"response", "http://a.test/go", "01-01", "302 Found\r\nLocation: /one", ""},
		[5]string{"response", "http://a.test/go", "01-01", "302 Found\r\nLocation: /two", ""})
	stamps := exactIn(t, p+"/timemap/link/http://a.test/")
	for i, status := range []int{200, 503, 200, 404} {
		link := p + "/" + stamps[i] + "id_/http://a.test/"
		if got := must(noRetry(link)); got.StatusCode != status || got.Header.Get("Memento-Datetime") != httpDate(stamps[i][:14]) {
			t.Errorf("%s answers %d of %s", link, got.StatusCode, got.Header.Get("Memento-Datetime"))
		}
	}
	get(t, 200, p+"/20200301000000id_/http://a.test/").says("March", 1)
	get(t, 404, p+"/20200601000000id_/http://a.test/").says("gone", 1)
	var targets []string
	for _, stamp := range exactIn(t, p+"/cdx?url=http://a.test/go") {
		location := get(t, 302, p+"/"+stamp+"id_/http://a.test/go").Header.Get("Location")
		targets = append(targets, location[strings.LastIndex(location, "/"):])
	}
	if !slices.Equal(targets, []string{"/one", "/two"}) {
		t.Errorf("two redirects of one second lead to %q", targets)
	}
}

func TestACrawlsOwnIndexHasTheSameExactTimestamps(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	saved := l.save("news", frontPage+"moved", func(r *api.CrawlRequest) { r.Scope.Kind = new(crawl.ScopeHost) })
	for _, url := range []string{frontPage + "moved", trial} {
		own := get(t, 200, l.cluster.URL+"/v1/crawls/"+saved.ID+"/cdx?exact=true&url="+url, "Authorization", "Bearer "+l.token)
		own.says(exactIn(t, p+"/cdx?url="+url)[0], 1)
	}
}

func TestAScriptGetsTheAnswerInItsLanguage(t *testing.T) {
	l := open(t)
	at := l.publish("news", api.AccessPublic) + "/20200101000000id_/http://a.test/news"
	l.imported("news",
		[5]string{"response", "http://a.test/news\r\nFairshare-Post: script-json-in-en", "01-01", "200 OK", "news"},
		[5]string{"response", "http://a.test/news\r\nFairshare-Post: script-json-in-fr-cookie", "01-01", "200 OK", "nouvelles"},
		[5]string{"response", "http://a.test/news\r\nFairshare-Post: script-json-in-pt-br", "01-01", "200 OK", "do Brasil"},
		[5]string{"response", "http://a.test/news\r\nFairshare-Post: script-json-in-pt", "01-01", "200 OK", "de Portugal"},
		[5]string{"response", "http://a.test/news\r\nFairshare-Post: script-json-in-de", "09-01", "200 OK", "of another visit"})
	for want, headers := range map[string][]string{
		"nouvelles": {"Accept-Language", "fr-CA,en;q=0.5"}, "do Brasil": {"Accept-Language", "pt-BR"},
		"de Portugal": {"Accept-Language", "en-US,en;q=0.9", "X-Locale", "pt"}, "news": {"Accept-Language", "de"},
	} {
		get(t, 200, at, headers...).says(want, 1)
	}
}
