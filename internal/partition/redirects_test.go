package partition

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

const homePage = "http://h0.test/0"

func (b *bench) setting(task *wire.Task, result *wire.Result, set ...string) *wire.Result {
	result.Cookies = cookies.Parse(b.now, task.Url, slices.Values(set))
	return result
}

func (b *bench) redirecting(task *wire.Task, to string, set ...string) *wire.Result {
	result := linking(crawl.HopRedirect, to)
	result.Status, result.Redirect = 302, &wire.Redirect{Target: to, Records: []byte("\npage " + task.Url + " redirects\n")}
	return b.setting(task, result, set...)
}

func articles(n int) (urls []string) {
	for i := range n {
		urls = append(urls, fmt.Sprint("http://h0.test/article", i))
	}
	return urls
}

// cookieOf returns the value of one of a request's cookies.
func cookieOf(task *wire.Task, name string) string {
	_, rest, _ := strings.Cut(string(task.Cookie), name+"=")
	value, _, _ := strings.Cut(rest, ";")
	return value
}

// runWithCrashes is runToEnd with commits and takeovers at random. The counts must never fall.
func (b *bench) runWithCrashes(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 10_000 {
		b.advance(time.Second)
		b.visit()
		switch before, n := b.head.Position.GetDiscovered(), random.IntN(12); {
		case n == 0 && seed > 0:
			b.takeOver()
		case n > 3:
			b.commit()
			if b.head.Position.GetDiscovered() < before {
				b.t.Fatalf("seed %d: discovered fell from %d to %v", seed, before, b.head.Position)
			}
		}
		if b.ending != nil {
			return
		}
	}
	b.t.Fatalf("seed %d: the crawl does not end: %v", seed, b.head.Position)
}

func TestAPageThatComesBackThroughACheckOfCookiesIsSavedOnceAsThePage(t *testing.T) {
	const check, pass = "http://h0.test/check", "seen=1; Path=/; Max-Age=1"
	for name, turnAway := range map[string]func(*bench, *wire.Task) *wire.Result{
		"to itself": func(b *bench, task *wire.Task) *wire.Result { return b.redirecting(task, task.Url, pass) },
		"a check for each page": func(b *bench, task *wire.Task) *wire.Result {
			if page, ok := strings.CutPrefix(task.Url, check+"?"); ok {
				return b.redirecting(task, page, pass)
			}
			return b.redirecting(task, check+"?"+task.Url)
		},
		"one check for all": func(b *bench, task *wire.Task) *wire.Result {
			if task.Url == check {
				return b.redirecting(task, cookieOf(task, "back"), pass)
			}
			return b.redirecting(task, check, "back="+task.Url)
		},
		"by way of another site": func(b *bench, task *wire.Task) *wire.Result {
			switch where, page, _ := strings.Cut(task.Url, "?"); where {
			case check:
				return b.redirecting(task, "http://h1.test/?"+cookieOf(task, "back"))
			case "http://h1.test/":
				return b.redirecting(task, check+"ed?"+page, "theirs=1")
			case check + "ed":
				return b.redirecting(task, page, pass)
			}
			return b.redirecting(task, check, "back="+task.Url)
		},
	} {
		for seed := range uint64(12) {
			b, pages := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS = int64(seed % 2 * 1000) }), articles(6)
			b.site = func(task *wire.Task) *wire.Result {
				switch archived := b.archived(); {
				case archived[task.Url]+archived[task.Url+" redirects"] > 0 || cookieOf(task, "theirs") != "":
					t.Errorf("%s, seed %d: asked for %v", name, seed, task)
				case task.Url == homePage:
					return linking(crawl.HopLink, pages...)
				case !task.Robots && cookieOf(task, "seen") == "":
					return turnAway(b, task)
				}
				return &wire.Result{Status: 200}
			}
			b.runWithCrashes(seed)
			archived, end := b.archived(), b.head.Position
			missing := slices.ContainsFunc(pages, func(url string) bool { return archived[url] != 1 })
			if missing || len(archived) != 7 || end.Saved != 7 || end.Discovered != 7 || hasWarned(end, crawl.WarnRedirectLoop) {
				t.Errorf("%s, seed %d: archived %v, and ended at %v", name, seed, archived, end)
			}
		}
	}
}

func hasWarned(position *wire.Position, code crawl.WarningCode) bool {
	return slices.ContainsFunc(position.Warnings, func(w *wire.Warning) bool { return w.Code == string(code) })
}

func TestAnyWebOfRedirectsEndsWithEachURLCountedOnceAndWithinItsLimits(t *testing.T) {
	for seed := range uint64(150) {
		random, urls := rand.New(rand.NewPCG(seed, 1)), articles(8)
		limit := 1 + random.Int64N(12)
		b := newBench(t, func(s *crawl.Spec) {
			s.Politeness.DelayMS = int64(seed % 2 * 1000)
			*[]**int64{&s.Limits.MaxPages, &s.Limits.MaxPagesPerHost}[seed/2%2] = &limit
		})
		isTarget := map[string]bool{} // A host's limit does not stop those.
		b.site = func(task *wire.Task) *wire.Result {
			isTarget[task.Url] = EntryOf(task).IsTarget() && b.spec.Limits.MaxPages == nil
			switch archived, n := b.archived(), random.IntN(10); {
			case archived[task.Url]+archived[task.Url+" redirects"] > 0:
				t.Errorf("seed %d: %s is saved, and was asked for again", seed, task.Url)
			case task.Url == homePage:
				return linking(crawl.HopLink, urls[:3]...)
			case !task.Robots && n < len(urls):
				return b.redirecting(task, urls[n], strings.Repeat(fmt.Sprint("a=", random.Int()), random.IntN(2)))
			}
			return &wire.Result{Status: 200}
		}
		b.runWithCrashes(seed)
		var limited int64
		for url := range b.archived() {
			if !isTarget[strings.TrimSuffix(url, " redirects")] {
				limited++
			}
		}
		if end := b.head.Position; end.Saved != int64(len(b.archived())) || limited > limit || end.Saved < limit && end.Discovered != end.Saved+end.Failed {
			t.Errorf("seed %d: with a limit of %d it archived %v, and ended at %v", seed, limit, b.archived(), end)
		}
	}
}

func TestAURLGetsTheCookiesOfItsSeedAndOfItsOwnRedirects(t *testing.T) {
	const site = "http://h0.test/"
	for seed := range uint64(12) {
		b := newBench(t, func(s *crawl.Spec) { s.Seeds = append(s.Seeds, site+"welsh") })
		want := map[string]string{"a": "visit=1", "b": "visit=1", "switch": "visit=1", "file": "visit=1", "signed": "token=1", "child": "visit=1", "croeso": "lang=cy"}
		b.site = func(task *wire.Task) *wire.Result {
			name := strings.TrimPrefix(task.Url, site)
			if cookie, known := want[name]; known && string(task.Cookie) != cookie {
				t.Errorf("seed %d: %s got %q, want %q", seed, name, task.Cookie, cookie)
			}
			switch name {
			case "0": // A visitor would go on before it expires.
				return b.setting(task, linking(crawl.HopLink, site+"switch", site+"file", site+"a"), "visit=1; Max-Age=2")
			case "welsh":
				return b.setting(task, linking(crawl.HopLink, site+"croeso"), "lang=cy")
			case "switch":
				return b.setting(task, linking(crawl.HopLink, site+"b"), "lang=fr", "visit=; Max-Age=0")
			case "file":
				return b.redirecting(task, site+"signed", "token=1", "visit=; Max-Age=0")
			case "signed":
				return linking(crawl.HopLink, site+"child")
			}
			return &wire.Result{}
		}
		if b.runWithCrashes(seed); len(b.archived()) != len(want)+2 {
			t.Errorf("seed %d: archived %v", seed, b.archived())
		}
	}
}

func TestACheckThatManyPagesUseOutlastsThoseThatOneUses(t *testing.T) {
	var s redirects
	for key := range uint64(5 * maxChecks) {
		if s.addCheck(key); key == maxChecks+9 {
			s.isCheck(maxChecks)
		}
	}
	if !s.isCheck(maxChecks) || len(s.checks) > maxChecks {
		t.Errorf("it is not among %d checks", len(s.checks))
	}
}

func TestANewHolderCountsNoTargetBeforeItsRedirect(t *testing.T) {
	b, urls := newBench(t, func(*crawl.Spec) {}), []string{homePage, "http://h0.test/a", "http://h0.test/b", "http://h1.test/"}
	var asked []string
	b.site = func(task *wire.Task) *wire.Result {
		if !task.Robots {
			asked = append(asked, task.Url)
		}
		if i := slices.Index(urls[:3], task.Url); i >= 0 {
			return b.redirecting(task, urls[i+1])
		}
		return &wire.Result{Status: 200}
	}
	for len(asked) < 3 {
		b.advance(time.Second)
		b.visit()
	}
	if b.commit(); b.head.Position.Saved != 0 || b.head.Position.Discovered != 1 {
		t.Errorf("it has committed %v", b.head.Position)
	}
	b.takeOver()
	if b.runToEnd(); !slices.Equal(asked[3:], urls) || b.head.Position.Saved != 4 {
		t.Errorf("it asked for %v, and ended at %v", asked, b.head.Position)
	}
}

func TestACrawlThatEndsAtALoweredLimitCountsNoTargetOfAnUnsavedRedirect(t *testing.T) {
	const moved = "http://h0.test/moved"
	b, asked, limit := newBench(t, func(*crawl.Spec) {}), false, int64(2)
	b.site = func(task *wire.Task) *wire.Result {
		if task.Url == moved && !asked { // The next holder gets a page, which fills the limit.
			asked = true
			return b.redirecting(task, "http://h0.test/target")
		}
		return linking(crawl.HopLink, moved)
	}
	for !asked {
		b.advance(time.Second)
		b.visit()
	}
	b.commit()
	b.spec.Limits.MaxPages = &limit
	b.takeOver()
	if b.runToEnd(); b.head.Position.Saved != limit || b.head.Position.Discovered != 2 {
		t.Errorf("it ended at %v", b.head.Position)
	}
}

// All checks lie at one polite host, so far more pages redirect than can be held.
func TestAnyNumberOfPagesGetThroughTheirChecks(t *testing.T) {
	const check = "http://check.test/?"
	for name, listed := range map[string]bool{"a small frontier": false, "a list of seeds": true} {
		synctest.Test(t, func(t *testing.T) {
			pages := numbered("http://s%d.test/", 400)
			b := newBench(t, func(s *crawl.Spec) { s.Politeness.Robots, s.Scope.Kind = crawl.RobotsIgnore, crawl.ScopeAny })
			b.hoard("") // That leaves room for 128.
			if listed {
				b.addSeeds(pages...)
				b.change(func(*crawl.Spec) {})
			}
			asked, putOff := 0, int64(0)
			b.site = func(task *wire.Task) *wire.Result {
				asked++
				switch page, isCheck := strings.CutPrefix(task.Url, check); {
				case task.Url == homePage && !listed:
					return linking(crawl.HopLink, pages...)
				case isCheck:
					return b.redirecting(task, page+"ok")
				case strings.HasSuffix(task.Url, "/ok"):
					return b.redirecting(task, strings.TrimSuffix(task.Url, "ok"), "seen=1")
				case task.Url != homePage && cookieOf(task, "seen") == "":
					return b.redirecting(task, check+task.Url)
				}
				return &wire.Result{Status: 200}
			}
			for step := 0; b.ending == nil && step < 5000; step++ {
				time.Sleep(time.Second)
				b.advance(time.Second)
				for b.visit() {
				}
				putOff = max(putOff, b.p.frontier.CountPutOff())
				if b.commit(); (step%90 == 89 || b.head.Token == 1 && b.p.chains.redirects.isFull(true)) && b.ending == nil {
					b.takeOver()
				}
			}
			archived, end := b.archived(), b.head.Position
			missing := slices.DeleteFunc(pages, func(url string) bool { return archived[url] == 1 })
			if len(missing) > 0 || end.Saved != 401 || end.Discovered != 401 || hasWarned(end, crawl.WarnRedirectLoop) || putOff == 0 || asked > 8*400 {
				t.Errorf("%s: %d are missing after %d requests, with %d put off; it saved %d of %d, and warns %v", name, len(missing), asked, putOff, end.Saved, end.Discovered, end.Warnings)
			}
		})
	}
}
