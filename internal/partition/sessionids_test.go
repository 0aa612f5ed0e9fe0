package partition

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestASwitchGoesWithoutTheSeedsSession(t *testing.T) {
	const site = "http://h0.test"
	for link, want := range map[string]string{
		"/?lang=cy": "", "/?sprache=welsh": "", "/lang/cy": "", "/setlang.php?id=2": "", "/b?currency=EUR": "", "/?mobile=1": "",
		"/?page=2": "f00d4711", "/b?view=full": "f00d4711", "/b?page=all": "f00d4711", "/?view=full": "f00d4711", "/languages/welsh": "f00d4711",
		"/?page=2&sort=title": "f00d4711", "/?page=about": "f00d4711", "/b?state=CA": "f00d4711", "/?sort=id": "f00d4711", "/?view=list": "f00d4711",
	} {
		b := newBench(t, func(*crawl.Spec) {})
		var got []string
		b.site = func(task *wire.Task) *wire.Result {
			if task.Url == homePage {
				result := linking(crawl.HopLink, site+link)
				result.Cookies = cookies.Parse(b.now, task.Url, slices.Values([]string{"id=f00d4711", "agreed=yes"}))
				return result
			} else if task.Url == site+link {
				if withheld := crawl.Details(task.Details).Get(crawl.Withheld); (withheld == "id") != (want == "") {
					t.Errorf("%s is said to go without %q", link, withheld)
				}
				if got = append(got, cookieOf(task, "id")+" "+cookieOf(task, "agreed")); link == "/lang/cy" {
					return b.redirecting(task, homePage, "id=0ther4711; Path=/")
				}
			}
			return &wire.Result{Status: 200}
		}
		if b.runToEnd(); !slices.Equal(got, []string{want + " yes"}) {
			t.Errorf("%s got %q", link, got)
		}
	}
}

func TestAPageThatIsTurnedAwayGetsTheCookiesOfItsSitesOtherSeeds(t *testing.T) {
	const section, article = homePage + "news", homePage + "news/1"
	b := newBench(t, func(spec *crawl.Spec) { spec.Seeds = []string{homePage, section} })
	var got []string
	b.site = func(task *wire.Task) *wire.Result {
		switch task.Url {
		case homePage:
			return &wire.Result{Status: 200, Cookies: cookies.Parse(b.now, task.Url, slices.Values([]string{"id=f00d4711", "lang=cy"}))}
		case section:
			return linking(crawl.HopLink, article)
		case article:
			if got = append(got, string(task.Cookie)); crawl.Details(task.Details).Get(crawl.InnerCookies) == InnerCookiesKept {
				return &wire.Result{Outcome: wire.Outcome_ASK_AGAIN, WantsCookies: true, Details: task.Details}
			}
		}
		return &wire.Result{Status: 200}
	}
	if b.runToEnd(); !slices.Equal(got, []string{"", "id=f00d4711"}) {
		t.Errorf("the article was asked for with %q", got)
	}
}

const frontPage = "http://h0.test/"

func TestOnlyARedirectThatLeadsBackCallsForOtherSeedsCookies(t *testing.T) {
	const north, section, offers = frontPage + "north", frontPage + "shop", frontPage + "offers"
	for target, want := range map[string]bool{frontPage: true, frontPage + "national/offers": false} {
		b, sent := newBench(t, func(spec *crawl.Spec) { spec.Seeds = []string{north, section} }), false
		b.site = func(task *wire.Task) *wire.Result {
			switch task.Url {
			case north:
				return b.setting(task, &wire.Result{Status: 200}, "store=north17")
			case section:
				return linking(crawl.HopLink, offers)
			case offers:
				if sent = len(task.Cookie) > 0; !sent {
					return b.redirecting(task, target)
				}
			}
			return &wire.Result{Status: 200}
		}
		if b.runToEnd(); sent != want {
			t.Errorf("after a redirect to %s they were sent: %t", target, sent)
		}
	}
}

func TestTheInnerPagesOfManySitesKeepTheirCookies(t *testing.T) {
	const sites = 200
	b, served := newBench(t, func(spec *crawl.Spec) {
		spec.Seeds = nil
		for i := range sites {
			spec.Seeds = append(spec.Seeds, fmt.Sprintf("http://h%d.test/", i))
		}
	}), 0
	b.site = func(task *wire.Task) *wire.Result {
		switch weburl.RequestURI(task.Url) {
		case "/":
			return linking(crawl.HopLink, task.Url+"hall")
		case "/hall":
			return b.setting(task, linking(crawl.HopLink, task.Url+"-of-records"), "ticket="+strings.Repeat("81f2", 400))
		}
		if len(task.Cookie) > 0 {
			served++
		} else if crawl.Details(task.Details).Get(crawl.InnerCookies) == InnerCookiesKept {
			return &wire.Result{Outcome: wire.Outcome_ASK_AGAIN, WantsCookies: true, Details: task.Details}
		}
		return &wire.Result{Status: 200}
	}
	if b.runToEnd(); served != sites {
		t.Errorf("%d of %d got their cookie back", served, sites)
	}
}

func TestALinkThatGoesApartIsToldTheWayToIDsOfItsOwn(t *testing.T) {
	const search = frontPage + "search"
	for cookie, want := range map[string]string{"id=f00d4711": homePage + " " + search, "__cf_bm=f00d4711": "", "agreed=yes": ""} {
		b, got := newBench(t, func(*crawl.Spec) {}), map[string]string{}
		b.site = func(task *wire.Task) *wire.Result {
			switch got[task.Url] = crawl.Details(task.Details).Get(crawl.WayToIDs); task.Url {
			case homePage:
				return b.redirecting(task, search, cookie)
			case search:
				var links crawl.LinksBuilder
				for query, label := range map[string]string{"?lang=cy": "", "?page=2": "Next"} {
					url := []byte(search + query)
					links.AddLink(crawl.Link{URL: url, Hop: crawl.HopLink, Details: crawl.DetailsByLabel(url, func() []byte { return []byte(label) })})
				}
				return &wire.Result{Status: 200, Links: links.Links()}
			}
			return &wire.Result{Status: 200}
		}
		if b.runToEnd(); got[search+"?lang=cy"] != want || got[search+"?page=2"] != "" {
			t.Errorf("after %s the ways are %q", cookie, got)
		}
	}
}

func TestNeitherALabelNorAValueMakesALinkASwitch(t *testing.T) {
	for path, label := range map[string]string{"doc/1": "English", "phones/": "Mobile", "results?page=2&sort=az": "Next", "results?q=irish": "Next"} {
		for _, headers := range []crawl.Headers{nil, {"Cookie": "sid=f00d4711"}} {
			b := newBench(t, func(spec *crawl.Spec) { spec.Headers = headers })
			link, pages := frontPage+path, articles(6)
			var order []string
			b.site = func(task *wire.Task) *wire.Result {
				order = append(order, task.Url)
				switch at := slices.Index(pages, task.Url); {
				case task.Url == homePage:
					var links crawl.LinksBuilder
					links.AddLink(crawl.Link{URL: []byte(link), Hop: crawl.HopLink, Details: crawl.DetailsByLabel([]byte(link), func() []byte { return []byte(label) })})
					links.Add([]byte(pages[0]), crawl.HopLink)
					return b.setting(task, &wire.Result{Status: 200, Links: links.Links()}, "id=f00d4711")
				case task.Url == link && headers == nil && cookieOf(task, "id") != "f00d4711":
					t.Errorf("%s went without the seed's id", link)
				case at >= 0 && at+1 < len(pages):
					return linking(crawl.HopLink, pages[at+1])
				}
				return &wire.Result{Status: 200}
			}
			b.runToEnd()
			if at := slices.Index(order, link); at < 0 || at > slices.Index(order, pages[len(pages)-1]) {
				t.Errorf("%s was put off: %q", link, order)
			}
		}
	}
}

func TestASwitchThatSendsItsOwnVisitorBackNeverGetsTheSeedsIDs(t *testing.T) {
	const link = frontPage + "prefs.php?lang=cy"
	b := newBench(t, func(*crawl.Spec) {})
	b.site = func(task *wire.Task) *wire.Result {
		switch details := crawl.Details(task.Details); {
		case task.Robots:
			return &wire.Result{Status: 200}
		case task.Url != link:
			return b.setting(task, linking(crawl.HopLink, link), "id=f00d4711")
		case len(task.Cookie) > 0:
			t.Errorf("it got %s", task.Cookie)
		case details.Get(crawl.WayToIDs) != "":
			return &wire.Result{Outcome: wire.Outcome_ASK_AGAIN, Details: []byte(details.With(crawl.WayToIDs, "").With(crawl.OwnIDs, crawl.NoOwnIDs+"some"))}
		}
		return b.redirecting(task, homePage)
	}
	if b.runToEnd(); b.records()[link+" redirects"] != 1 {
		t.Errorf("it archived %v", b.records())
	}
}

func TestASignedInCrawlAsksForWhatMaySwitchLast(t *testing.T) {
	for seed := range uint64(8) {
		b := newBench(t, func(spec *crawl.Spec) { spec.Headers = crawl.Headers{"Cookie": "sid=f00d4711"} })
		pages, last := articles(12), map[string]int{}
		switches, requests := []string{frontPage + "?lang=cy", frontPage + "prefs.php?currency=EUR"}, 0
		b.site = func(task *wire.Task) *wire.Result {
			requests++
			if !slices.Contains(switches, task.Url) || last[task.Url] == 0 {
				last[task.Url] = requests
			}
			next := min(slices.Index(pages, task.Url)+1, len(pages)-1)
			return linking(crawl.HopLink, append(slices.Clip(switches), pages[next])...)
		}
		b.runWithCrashes(seed)
		archived := b.archived()
		for _, link := range switches {
			if archived[link] != 1 || slices.ContainsFunc(pages, func(url string) bool { return archived[url] != 1 || last[url] > last[link] }) {
				t.Fatalf("seed %d: it archived %v in the order %v", seed, archived, last)
			}
		}
	}
}

func TestAFrameDoesNotWaitForALinkThatIsAskedForLast(t *testing.T) {
	const framed = homePage + "?lang=cy"
	b := newBench(t, func(spec *crawl.Spec) { spec.Headers = crawl.Headers{"Cookie": "sid=f00d4711"} })
	pages := articles(6)
	var order []string
	b.site = func(task *wire.Task) *wire.Result {
		order = append(order, task.Url)
		var links crawl.LinksBuilder
		switch at := slices.Index(pages, task.Url); {
		case task.Url == homePage:
			return linking(crawl.HopLink, framed, pages[0])
		case at >= 0 && at+1 < len(pages):
			links.Add([]byte(framed), crawl.HopEmbed)
			links.Add([]byte(pages[at+1]), crawl.HopLink)
		}
		return &wire.Result{Status: 200, Links: links.Links()}
	}
	for range 100 {
		if !slices.Contains(order, pages[len(pages)-1]) && !b.visit() {
			b.advance(time.Second)
		}
	}
	if !slices.Contains(order, framed) {
		t.Errorf("it asked only for %q", order)
	}
}
