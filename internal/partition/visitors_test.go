package partition

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// sentBy returns the cookies that a worker would send for a task.
func (b *bench) sentBy(task *wire.Task) string {
	own := cookies.Own(crawl.Details(task.Details).Get(crawl.OwnIDs)).Pairs(b.now, task.Url)
	return append(cookies.ParsePairs(string(task.Cookie)).Without(own), own...).String()
}

func TestNoTwoPagesShareAnIDAndEachEmbedGetsItsPages(t *testing.T) {
	for seed := range uint64(10) {
		b, pages := newBench(t, func(*crawl.Spec) {}), append(articles(6), frontPage+"?l=cy", frontPage+"prefs.php?set=2")
		idOf := func(page string) string { return fmt.Sprint("id=f00d", digest(page)) }
		b.site = func(task *wire.Task) *wire.Result {
			page, isPicture := strings.CutSuffix(task.Url, "-picture")
			switch sent := b.sentBy(task); {
			case task.Url == homePage:
				return b.setting(task, linking(crawl.HopLink, pages...), "id=5eed4711; Path=/", "edition=north-america; Path=/")
			case !slices.Contains(pages, page):
			case isPicture && sent != "edition=north-america; "+idOf(page), !isPicture && sent != "edition=north-america":
				t.Errorf("seed %d: %s got %q", seed, task.Url, sent)
			case !isPicture:
				return b.setting(task, linking(crawl.HopEmbed, page+"-picture"), idOf(page)+"; Path=/")
			}
			return &wire.Result{Status: 200}
		}
		b.runWithCrashes(seed)
		if archived := b.archived(); slices.ContainsFunc(pages, func(url string) bool { return archived[url]+archived[url+"-picture"] != 2 }) {
			t.Errorf("seed %d: archived %v", seed, archived)
		}
	}
}

func TestACookieThatIsMarkedAsASettingGoesToAllOfItsSeedsPages(t *testing.T) {
	b, got := newBench(t, func(*crawl.Spec) {}), ""
	b.site = func(task *wire.Task) *wire.Result {
		if task.Url == homePage {
			result := b.setting(task, linking(crawl.HopLink, frontPage+"a"), "consent=CP7xQ-2027; Path=/")
			result.Cookies = cookies.List(result.Cookies).AsSettings()
			return result
		} else if task.Url == frontPage+"a" {
			got = string(task.Cookie)
		}
		return &wire.Result{Status: 200}
	}
	if b.runWithCrashes(1); got != "consent=CP7xQ-2027" {
		t.Errorf("the page got %q", got)
	}
}

func TestAPageThatIsTurnedAwayWalksFromItsSeedAndWarnsIfThatFails(t *testing.T) {
	const list, record = frontPage + "list", frontPage + "record"
	for name, c := range map[string]struct {
		walked        cookies.List
		letsIn, warns bool
	}{
		"the walk helps":         {cookies.List{{Name: "id", Value: "0ther4711"}}, true, false},
		"the walk does not help": {cookies.List{{Name: "id", Value: "0ther4711"}}, false, true},
		"the walk brings no id":  {nil, true, true},
	} {
		b, ways := newBench(t, func(*crawl.Spec) {}), []string{}
		b.site = func(task *wire.Task) *wire.Result {
			switch details := crawl.Details(task.Details); {
			case task.Url == homePage:
				return b.setting(task, linking(crawl.HopLink, list), "id=5eed4711; Path=/")
			case details.Get(crawl.WayToIDs) != "":
				ways = append(ways, details.Get(crawl.WayToIDs))
				return &wire.Result{Outcome: wire.Outcome_ASK_AGAIN, Details: []byte(details.With(crawl.WayToIDs, "").With(crawl.OwnIDs, c.walked.AsOwn()))}
			case task.Url == list:
				return b.setting(task, linking(crawl.HopLink, record), "id=1ist4711; Path=/")
			case task.Url == record && details.Get(crawl.InnerCookies) == InnerCookiesKept:
				return &wire.Result{Outcome: wire.Outcome_ASK_AGAIN, WantsCookies: true, Details: task.Details}
			}
			return &wire.Result{Status: 200, WantsCookies: task.Url == record && !c.letsIn}
		}
		b.runToEnd()
		if warns := b.warnings()[crawl.WarnCookiesForgotten] != ""; !slices.Equal(ways, []string{homePage + " " + list}) || warns != c.warns {
			t.Errorf("%s: the ways are %q, and it warns: %t", name, ways, warns)
		}
	}
}

func TestALinksIDReachesThePageToWhichItReturnsOnlyIfThatRefusesStrangers(t *testing.T) {
	const page = frontPage + "a"
	for _, c := range []struct {
		link, sets string
		refuses    bool
		want       string
	}{
		{"lang?next=%2Fa", "l=fr", false, ""},
		{"a?locale=pt", "l=pt_BR", false, ""},
		{"a?x=2", "id=f00d4711", false, ""},
		{"a?key=4711", "pass=f00d4711", true, "pass=f00d4711"},
		{"agree?next=/a", "agreed=yes", false, "agreed=yes"},
		{"enter/fr", "id=f00d4711", false, "id=f00d4711"},
	} {
		b, got := newBench(t, func(*crawl.Spec) {}), "no request"
		b.site = func(task *wire.Task) *wire.Result {
			switch task.Url {
			case homePage:
				return linking(crawl.HopLink, frontPage+c.link)
			case frontPage + c.link:
				return b.redirecting(task, page, c.sets+"; Path=/")
			case page:
				if got = b.sentBy(task); c.refuses && crawl.Details(task.Details).Get(crawl.InnerCookies) == InnerCookiesKept {
					return &wire.Result{Outcome: wire.Outcome_ASK_AGAIN, WantsCookies: true, Details: task.Details}
				}
			}
			return &wire.Result{Status: 200}
		}
		if b.runWithCrashes(1); got != c.want {
			t.Errorf("after %s the page got %q, want %q", c.link, got, c.want)
		}
	}
}

func TestALinkThatRedirectsToAFileIsAskedForOnce(t *testing.T) {
	const link = frontPage + "get?ticket=1"
	b, requests := newBench(t, func(*crawl.Spec) {}), 0
	b.site = func(task *wire.Task) *wire.Result {
		switch task.Url {
		case homePage:
			return b.setting(task, linking(crawl.HopLink, link), "id=5eed4711; Path=/")
		case link:
			requests++
			return b.redirecting(task, frontPage+"report.pdf")
		}
		return &wire.Result{Status: 200}
	}
	if b.runToEnd(); requests != 1 {
		t.Errorf("it got %d requests", requests)
	}
}

func TestASeedThatMayHaveChosenInItsSessionIsWarnedOf(t *testing.T) {
	for _, c := range []struct {
		seed, link, sets string
		warns            bool
	}{
		{"?lang=cy", "a", "id=5eed4711", true},
		{"cy/", "a", "id=5eed4711", true},
		{"cy/", "cy/a", "id=5eed4711", false},
		{"?lang=cy", "a?lang=cy", "id=5eed4711", false},
		{"?lang=cy", "a", "lang=cy", false},
		{"?lang=cy", "a", "_ga=GA1.2.4711", false},
		{"news/", "a", "id=5eed4711", false},
		{"news/", "teaser", "csrftoken=5eed4711", false},
		{"news/", "teaser", "id=5eed4711", true}, // That page gets no id in the place of the seed's.
	} {
		b := newBench(t, func(spec *crawl.Spec) { spec.Seeds = []string{frontPage + c.seed} })
		b.site = func(task *wire.Task) *wire.Result {
			if task.Url == frontPage+c.seed {
				return b.setting(task, linking(crawl.HopLink, frontPage+c.link), c.sets+"; Path=/")
			} else if c.link == "teaser" || task.Robots {
				return &wire.Result{Status: 200}
			}
			return b.setting(task, &wire.Result{Status: 200}, "id=0ther4711; Path=/")
		}
		if b.runToEnd(); (b.warnings()[crawl.WarnCookiesForgotten] != "") != c.warns {
			t.Errorf("%+v: it warns %v", c, b.warnings())
		}
	}
}

func TestAPageThatRedirectsStrangersToItselfIsAskedForAgain(t *testing.T) {
	const page = frontPage + "a"
	b := newBench(t, func(*crawl.Spec) {})
	b.site = func(task *wire.Task) *wire.Result {
		if task.Url == homePage {
			return b.setting(task, linking(crawl.HopLink, page), "id=5eed4711; Path=/")
		} else if task.Url == page && len(task.Cookie) == 0 {
			return b.redirecting(task, page)
		}
		return &wire.Result{Status: 200}
	}
	if b.runToEnd(); b.archived()[page] != 1 {
		t.Errorf("it archived %v", b.archived())
	}
}
