package public_test

import (
	"fmt"
	"html"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
)

func (l library) addSite(collection, url, title string, change ...func(*api.SiteRequest)) {
	request := api.SiteRequest{URL: url, SiteFields: api.SiteFields{Metadata: crawl.Metadata{"title": title, "description": "About " + title, "subject": "Law & order"}}}
	for _, change := range change {
		change(&request)
	}
	must(l.AddSite(l.t.Context(), collection, request))
}

func TestASiteShowsOnlyTheDateOfACaptureThatReplayShows(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	const front = "http://news.test/"
	old := l.save("news", front+" http://news.test/gone")
	get(t, 200, p+"/").says("Newest pages</h2>", 1)

	l.addSite("news", front, "<b>Gazette", func(r *api.SiteRequest) { r.Scope.Exclude = []string{"/a-setting/"} })
	l.addSite("news", "http://news.test/gone", "Gone")
	l.addSite("news", "http://quiet.test/", "Quiet", func(r *api.SiteRequest) { r.Listed = new(false) })
	dateOf := func(c api.Crawl) string {
		return must(time.Parse("20060102150405", l.stamp(c, front))).Format(time.DateTime)
	}
	shows := func(c api.Crawl) answer {
		t.Helper()
		return get(t, 200, p+"/").says("last captured", 1).says("last captured "+dateOf(c), 1).says(p[strings.LastIndex(p, "/"):]+"/"+l.stamp(c, front), 1)
	}
	shows(old).says("About &lt;b&gt;Gazette", 1).says("<b>", 0).says("no capture to show", 1).says("uiet", 0).says("a-setting", 0).says("Edition", 0)
	get(t, 200, p+"/?q=").says("Edition", 1)
	get(t, 200, p+"/?sites=law+GONE").says("<h3>", 1)
	get(t, 200, p+"/?sites=quiet").says("<h3>", 0)

	l.save("", front)
	withheld := l.save("news", front, func(r *api.CrawlRequest) { r.Headers = crawl.Headers{"Authorization": "secret"} })
	shows(old)
	must(l.ReleaseCrawl(t.Context(), withheld.ID))
	shows(withheld)

	must(l.CreateBlock(t.Context(), api.BlockRequest{URL: front, Match: "exact", From: new(l.stamp(withheld, front))}))
	shows(old)
	must(l.CreateBlock(t.Context(), api.BlockRequest{URL: front, Match: "exact", To: new(l.stamp(old, front))}))
	get(t, 200, p+"/").says("last captured", 0).says("no capture to show", 2)
	must(l.CreateBlock(t.Context(), api.BlockRequest{URL: front, Match: "exact"}))
	get(t, 200, p+"/").says("Gazette", 0).says("<h3>", 1)

	must(l.UpdateCollection(t.Context(), "news", api.CollectionPatch{Access: new(api.AccessPrivate)}))
	get(t, 404, p+"/").says("Gone", 0)
}

func TestThePagesOfSitesHaveEachOnceAndNameNoneThatIsBlocked(t *testing.T) {
	l := open(t)
	p := l.publish("towns", api.AccessUnlisted)
	table := "URL\n"
	for i := range 120 {
		table += fmt.Sprintf("http://a.test/%03d&x\nhttp://a.test/%03[1]d&x/secret\n", i)
	}
	for i := range 120 {
		table += fmt.Sprintf("http://secret.test/%d\n", i)
	}
	must(l.ImportSites(t.Context(), "towns", api.SiteImportQuery{}, []byte(table)))
	must(l.CreateBlock(t.Context(), api.BlockRequest{URL: "http://secret.test/", Match: "host"}))
	for _, i := range []int{24, 49, 50} {
		must(l.CreateBlock(t.Context(), api.BlockRequest{URL: fmt.Sprintf("http://a.test/%03d&x/secret", i), Match: "exact"}))
	}
	seen, origin := map[string]int{}, p[:len("http://")+strings.Index(p[len("http://"):], "/")]
	for next := p + "/"; next != ""; {
		page := get(t, 200, next).says("secret.test", 0).says("024&amp;x/secret", 0).says("024%26x%2fsecret", 0)
		for _, m := range regexp.MustCompile(`<h3><bdi>(.*?)</bdi>`).FindAllStringSubmatch(page.body, -1) {
			seen[m[1]]++
		}
		next = ""
		if m := regexp.MustCompile(`href="([^"]*)" rel="next"`).FindStringSubmatch(page.body); m != nil {
			next = origin + html.UnescapeString(m[1])
		}
	}
	for url, times := range seen {
		if times != 1 {
			t.Errorf("%s is listed %d times", url, times)
		}
	}
	if len(seen) != 237 {
		t.Errorf("%d sites are listed, want 237", len(seen))
	}
}
