package partition

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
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
	var breach error
	if b.runToEnd(); !slices.Equal(got, []string{"", "id=f00d4711"}) {
		breach = fmt.Errorf("the article was asked for with %q", got)
	}
	knownbug.Shows(t, "458", breach)
}
