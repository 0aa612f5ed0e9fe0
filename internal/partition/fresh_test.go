package partition

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/web/robots"
	"github.com/harborlight/fairshare/internal/wire"
)

// withPrintViews is a site of so many articles, each of which links to one more page.
func withPrintViews(articles int) func(*wire.Task) *wire.Result {
	return func(task *wire.Task) *wire.Result {
		switch {
		case task.Url == "http://h0.test/0":
			return linking(crawl.HopLink, numbered("http://h0.test/%d", articles)...)
		case task.Robots, isPrintView(task.Url):
			return &wire.Result{}
		}
		return linking(crawl.HopLink, task.Url+"/print")
	}
}

func isPrintView(url string) bool { return strings.HasSuffix(url, "/print") }

func isFresh(url string) bool { return strings.Contains(url, "fairshare-check") }

// withMaxAge is what a worker makes of pages that a cache may keep.
func withMaxAge(task *wire.Task) wire.Answer {
	if task.Fresh {
		return wire.Answer_PAGE
	}
	return wire.Answer_CACHED_PAGE
}

func (w *troubledWeb) crashEvery(gap time.Duration) {
	w.everySecond = func(at time.Duration) {
		if at%gap == 0 {
			w.crash()
		}
	}
}

func simulate(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func TestBrokenPagesBehindACacheOrAGatewayHoldACrawlForMinutesAtMost(t *testing.T) {
	for _, c := range []struct {
		status int
		maxAge bool
	}{{500, true}, {502, true}, {503, true}, {reset, true}, {502, false}, {504, false}, {522, false}} {
		for _, articles := range []int{1, 4, 20} {
			for _, crashEvery := range []time.Duration{time.Hour, 23 * time.Second} {
				if articles > 4 && crashEvery < time.Hour {
					continue // A holder that has new pages sends no HEAD before a failure of its own, and these last for only one probe.
				}
				simulate(t, fmt.Sprint(c, articles, crashEvery), func(t *testing.T) {
					w := newTroubledWeb(t, 1, 50, nil)
					w.site = withPrintViews(articles)
					w.status = func(url string, _ time.Duration) int { return statusIf(isPrintView(url), c.status) }
					if w.crashEvery(crashEvery); c.maxAge {
						w.answer = withMaxAge
					}
					t.Log(w.crawl(150 * time.Second))
					if len(w.archived()) != 1+articles || w.warnings()[crawl.WarnURLFailed] == "" {
						t.Errorf("it warns of %v after %v", w.warnings(), w.log)
					}
				})
			}
		}
	}
}

// The cache has a copy of robots.txt, and of each page that has been asked for.
func TestAnOutageBehindACacheLosesNoPage(t *testing.T) {
	for name, c := range map[string]struct {
		answer         func(*wire.Task) wire.Answer
		ignoresQueries bool
		knowsPaths     bool // and so says 404 by itself
	}{
		"without a trace":       {answer: answerTo},
		"with max-age":          {answer: withMaxAge},
		"that says so":          {func(*wire.Task) wire.Answer { return wire.Answer_CACHED_PAGE }, true, false},
		"whose key is the path": {answer: withMaxAge, ignoresQueries: true},
		"that knows the files":  {answer: withMaxAge, knowsPaths: true},
	} {
		for _, articles := range []int{1, 4, 20} {
			for _, crashEvery := range []time.Duration{time.Hour, 23 * time.Second} {
				simulate(t, fmt.Sprint(name, articles, crashEvery), func(t *testing.T) {
					w := newTroubledWeb(t, 1, 50, nil)
					w.site, w.answer = withPrintViews(articles), c.answer
					w.status = func(url string, at time.Duration) int {
						return statusIf(at < 10*time.Minute && (isPrintView(url) || isFresh(url) && !(c.ignoresQueries && strings.Contains(url, "?")) && !(c.knowsPaths && !strings.Contains(url, "?"))), 502)
					}
					w.crashEvery(crashEvery)
					w.crawl(20 * time.Minute)
					w.want(1+2*articles, 0)
					if needless := len(w.requests(func(r loggedRequest) bool { return r.status != 200 || r.head })); needless > 30 {
						t.Errorf("%d requests were needless: %v", needless, w.log)
					}
				})
			}
		}
	}
}

func TestAPartOfASiteThatIsDownForAMinuteLosesNoPage(t *testing.T) {
	for _, articles := range []int{1, 4, 20} {
		simulate(t, fmt.Sprint(articles), func(t *testing.T) {
			w := newTroubledWeb(t, 1, 50, nil)
			w.site = withPrintViews(articles)
			w.status = func(url string, at time.Duration) int { return statusIf(at < time.Minute && isPrintView(url), 502) }
			w.crawl(5 * time.Minute)
			w.want(1+2*articles, 0)
		})
	}
}

func TestAFreshQueryObeysRobots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newTroubledWeb(t, 1, 50, func(s *crawl.Spec) { s.Limits.HostPatienceS = 400 })
		w.site = func(task *wire.Task) *wire.Result {
			if task.Robots {
				return &wire.Result{RobotsRules: robots.Parse([]byte("User-agent: *\nDisallow: /*?")).Encode()}
			}
			return withPrintViews(4)(task)
		}
		w.status = func(url string, _ time.Duration) int { return statusIf(isPrintView(url), 502) }
		w.crawl(10 * time.Minute)
		if asked := w.requests(func(r loggedRequest) bool { return isFresh(r.url) }); len(asked) > 0 {
			t.Errorf("it asked for %v", asked)
		}
	})
}

func TestUnreadablePagesOfASiteThatRefusesHeadHoldACrawlForMinutesAtMost(t *testing.T) {
	for _, pages := range []int{1, 2, 3, 8, 10, 20} {
		for _, connections := range []int{1, 4, 8} {
			simulate(t, fmt.Sprint(pages, connections), func(t *testing.T) {
				w := newTroubledWeb(t, connections, 0, nil)
				w.site, w.refusesHead = index(crawl.HopLink, numbered("http://h0.test/%d", pages)...), true
				w.status = func(url string, _ time.Duration) int {
					if url != "http://h0.test/0" && strings.ContainsAny(url[len(url)-1:], "0238") { // These get no answer at all.
						return dropped
					}
					return statusIf(!isRobots(url) && !strings.HasSuffix(url, "/0"), unreadable)
				}
				t.Log(w.crawl(150 * time.Second))
				w.want(1, int64(pages))
			})
		}
	}
}

func TestASiteWhoseAnswersAreAllUnreadableForAWhileLosesNoPage(t *testing.T) {
	for _, c := range []struct {
		pages       int
		refusesHead bool
		length      time.Duration
	}{{4, false, 10 * time.Minute}, {4, true, time.Minute}, {400, true, 10 * time.Minute}} {
		simulate(t, fmt.Sprint(c), func(t *testing.T) {
			w := newTroubledWeb(t, 1, 50, nil)
			w.site, w.refusesHead = index(crawl.HopLink, numbered("http://h0.test/%d", c.pages)...), c.refusesHead
			w.status = func(_ string, at time.Duration) int { return statusIf(len(w.log) >= 3 && at < c.length, unreadable) }
			w.crawl(20 * time.Minute)
			w.want(1+c.pages, 0)
		})
	}
}

func TestABrokenLastPageOfASiteThatRefusesHeadHoldsNoCrawl(t *testing.T) {
	w := newTroubledWeb(t, 1, 50, func(s *crawl.Spec) { s.Limits.HostPatienceS = 300 })
	w.site, w.refusesHead = withPrintViews(1), true
	w.status = func(url string, _ time.Duration) int { return statusIf(isPrintView(url), 500) }
	var breach error
	if took := w.crawl(10 * time.Minute); took >= 5*time.Minute {
		breach = fmt.Errorf("it took %v, which is all of its patience", took)
	}
	knownbug.Shows(t, "607", breach)
}

func TestASitesLastHundredPagesHoldNoCrawlIfAllAreBroken(t *testing.T) {
	w := newTroubledWeb(t, 1, 50, nil)
	w.site = index(crawl.HopLink, numbered("http://h0.test/broken/%d", 100)...)
	w.status = func(url string, _ time.Duration) int { return statusIf(strings.Contains(url, "/broken/"), 500) }
	var breach error
	if took := w.crawl(5 * time.Hour); took >= time.Hour {
		breach = fmt.Errorf("it took %v, which is all of its patience", took)
	}
	knownbug.MayShow(t, "607", breach) // Rests are drawn at random.
}

func TestARetryAsksForNoPageWhileItCannotReadRobots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const outage = 30 * time.Second
		w := newTroubledWeb(t, 1, 50, func(s *crawl.Spec) { s.Politeness.Robots = crawl.RobotsObey })
		w.p.triage.history.controls.Inherit([]crawl.Served{{URL: "http://h0.test/saved", IsPage: true}})
		w.site = withPrintViews(1)
		w.status = func(url string, at time.Duration) int {
			if at < outage && !strings.HasSuffix(url, robotsPath) {
				t.Errorf("it asked for %s", url)
			}
			return statusIf(at < outage, 503)
		}
		w.crawl(10 * time.Minute)
	})
}
