package partition

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestASwitchDoesNotChangeThePageToWhichItReturns(t *testing.T) {
	const site = "http://h0.test"
	for _, c := range []struct{ link, sets, want string }{
		{"/lang?next=%2Fa", "l=fr", ""},
		{"/a?locale=pt", "l=pt_BR", ""},
		{"/money?back=" + site + "/a", "c=chf", ""},
		{"/a?key=4711", "pass=f00d4711", "pass=f00d4711"},
		{"/agree?next=/a", "agreed=yes", "agreed=yes"},
		{"/enter/fr", "l=fr", "l=fr"},
	} {
		b, got := newBench(t, func(*crawl.Spec) {}), "no request"
		b.site = func(task *wire.Task) *wire.Result {
			switch task.Url {
			case homePage:
				return linking(crawl.HopLink, site+c.link)
			case site + c.link:
				return b.redirecting(task, site+"/a", c.sets+"; Path=/")
			case site + "/a":
				got = string(task.Cookie)
			}
			return &wire.Result{Status: 200}
		}
		if b.runWithCrashes(1); got != c.want {
			t.Errorf("after %s the page got %q, want %q", c.link, got, c.want)
		}
	}
}

// keepingState serves a site whose seed gives an id, and at which all comparisons end alike. It returns the URLs that have been asked for with that id.
func (b *bench) keepingState(verdict cookies.Verdict, linksOf func(url string) []string) (withID *[]string) {
	withID = new([]string)
	b.site = func(task *wire.Task) *wire.Result {
		switch details := crawl.Details(task.Details); {
		case task.Robots:
			return &wire.Result{Status: 200}
		case details.Get(crawl.Witness) != "":
			return &wire.Result{Outcome: wire.Outcome_ASK_AGAIN, Details: []byte(details.WithVerdict(string(verdict)))}
		case task.Url == homePage:
			return b.setting(task, linking(crawl.HopLink, linksOf(task.Url)...), "id=f00d4711; Path=/")
		case cookieOf(task, "id") != "":
			*withID = append(*withID, task.Url)
		}
		return &wire.Result{Status: 200, Links: linking(crawl.HopLink, linksOf(task.Url)...).Links}
	}
	return withID
}

func chooses(url string) bool { return strings.Contains(url, "lang=") }

// catalogue has a chain of pages, each with a document in Welsh, behind which lies another plain page.
func catalogue(pages int) (linksOf func(string) []string, urls int) {
	chain := append([]string{homePage}, articles(pages)...)
	return func(url string) []string {
		if at := slices.Index(chain, url); at >= 0 {
			return []string{url + "-doc?lang=cy", chain[min(at+1, pages)]}
		} else if doc, isDoc := strings.CutSuffix(url, "?lang=cy"); isDoc {
			return []string{doc + "-notes"}
		}
		return nil
	}, 3 * len(chain)
}

func (b *bench) wantSwitchesLast(withID []string, urls int) {
	b.t.Helper()
	archived, first := b.archived(), slices.IndexFunc(withID, chooses)
	if first < 0 || slices.ContainsFunc(withID[first:], func(url string) bool { return !chooses(url) }) {
		b.t.Fatalf("the id went to %q", withID)
	}
	for url, n := range archived {
		if n == 1 && (url == homePage || slices.Contains(withID, url)) && !strings.HasSuffix(url, ".xml") {
			urls--
		}
	}
	if urls != 0 {
		b.t.Fatalf("%d URLs are not saved once with the id: %v", urls, archived)
	}
}

func TestALinkThatNeedsTheSeedsSessionGetsItAfterAllPlainPages(t *testing.T) {
	for seed := range uint64(20) {
		b := newBench(t, func(*crawl.Spec) {})
		linksOf, urls := catalogue(12)
		withID := b.keepingState([]cookies.Verdict{cookies.OtherPage, cookies.Unsure}[seed%2], linksOf)
		b.runWithCrashes(seed)
		b.wantSwitchesLast(*withID, urls)
	}
}

func TestPagesThatALimitHadStoppedStillComeBeforeTheLastLinks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(spec *crawl.Spec) { spec.Limits.MaxSeconds = new(int64(600)) })
		linksOf, urls := catalogue(30)
		withID := b.keepingState(cookies.OtherPage, linksOf)
		b.stepUntil(func() bool { return b.p.frontier.CountPutOff() >= 3 })
		b.idle(10 * time.Minute)
		b.stepUntil(b.hasEnded)
		b.spec.Limits.MaxSeconds = nil
		b.overtakeEnd()
		b.stepUntil(b.hasEnded)
		b.wantSwitchesLast(*withID, urls)
	})
}

func TestTheSeedsSessionServesOneKindOfChoiceUnlessAPageIsAtStake(t *testing.T) {
	for verdict, want := range map[cookies.Verdict]int{cookies.Alike: 0, cookies.Unsure: 2, cookies.OtherPage: 4} {
		b := newBench(t, func(*crawl.Spec) {})
		links := []string{homePage + "?lang=cy", homePage + "?currency=EUR", homePage + "?lang=fr", homePage + "?currency=USD"}
		withID := b.keepingState(verdict, func(string) []string { return links })
		b.runToEnd()
		got := slices.DeleteFunc(*withID, func(url string) bool { return !slices.Contains(links, url) })
		_, warns := b.warnings()[crawl.WarnCookiesForgotten]
		if len(got) != want || want == 2 && chooses(got[0]) != chooses(got[1]) || warns != (want > 0) {
			t.Errorf("if the verdict is %s, the id goes to %q, and it warns: %t", verdict, got, warns)
		}
	}
}

func TestALinkThatRepeatsItsSeedsChoiceIsAPlainOne(t *testing.T) {
	const seed, link = homePage + "?lang=cy", frontPage + "doc?lang=cy"
	b, requests := newBench(t, func(spec *crawl.Spec) { spec.Seeds = []string{seed} }), 0
	b.site = func(task *wire.Task) *wire.Result {
		if task.Robots {
			return &wire.Result{Status: 200}
		} else if task.Url == link && cookieOf(task, "id") != "" {
			requests++
		}
		return b.setting(task, linking(crawl.HopLink, link), "id=f00d4711; Path=/")
	}
	if b.runToEnd(); requests != 1 {
		t.Errorf("%d requests had the id", requests)
	}
}

func TestAnEndlessChainOfPreviewsEndsAtTheCrawlsLimit(t *testing.T) {
	b, months := newBench(t, func(spec *crawl.Spec) { spec.Limits.MaxPages = new(int64(10)) }), 0
	b.keepingState(cookies.Unsure, func(string) []string {
		if months++; months > 3*maxPreviews {
			t.Fatal("the previews go on")
		}
		return []string{fmt.Sprint(frontPage, "calendar?lang=cy&month=", months)}
	})
	b.runToEnd()
}
