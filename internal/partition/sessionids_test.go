package partition

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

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
