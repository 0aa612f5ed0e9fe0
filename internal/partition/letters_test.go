package partition

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAPageThatComesBackThroughAnotherPartIsSavedAsThePage(t *testing.T) {
	const page = "http://h0.test/report.pdf"
	for name, c := range map[string]struct {
		status        int32
		query, cookie string
	}{
		"with its address": {302, "?to=http%3A%2F%2Fh0.test%2F", ""},
		"for good":         {301, "?to=h0.test", ""},
		"with a cookie":    {302, "", "state=1; Path=/"},
		"with neither":     {302, "?state=7", ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := newDividedBench(t, rand.New(rand.NewPCG(1, 1)), 2, func(s *crawl.Spec) { s.Seeds = []string{homePage} })
			d.start()
			check := "http://" + d.elsewhereThan(page) + "/" + c.query
			d.site = func(b *bench, terms *Terms, task *wire.Task) *wire.Result {
				switch {
				case task.Url == homePage:
					return search(terms, EntryOf(task), []edge{{page, crawl.HopLink}})
				case task.Url == check:
					return redirectIn(b, terms, task, 302, "http://h0.test/welcome")
				case task.Url == "http://h0.test/welcome":
					return redirectIn(b, terms, task, 302, page, "seen=1; Path=/; Max-Age=60")
				case task.Url == page && cookieOf(task, "seen") == "":
					return redirectIn(b, terms, task, c.status, check, c.cookie)
				}
				return &wire.Result{Status: 200}
			}
			d.run(nil)
			if archived := d.archived(); archived[page] != 1 || len(archived) != 2 || len(d.warnings()) > 0 {
				t.Errorf("%s: it has saved %v, and warns %v", name, archived, d.warnings())
			}
		})
	}
}

func TestACookieThatASeedGetsAtAnotherPartsDomainIsSentThere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDividedBench(t, rand.New(rand.NewPCG(1, 1)), 2, func(s *crawl.Spec) { s.Seeds = []string{homePage} })
		d.start()
		other := "http://" + d.elsewhereThan(homePage)
		d.site = func(b *bench, terms *Terms, task *wire.Task) *wire.Result {
			switch {
			case task.Url == other+"/check?to=h0.test":
				return redirectIn(b, terms, task, 302, homePage+"welcome", "there=1; Path=/")
			case task.Url == homePage+"welcome":
				return redirectIn(b, terms, task, 302, homePage, "seen=1; Path=/")
			case task.Url == homePage && cookieOf(task, "seen") == "":
				return redirectIn(b, terms, task, 302, other+"/check?to=h0.test")
			case task.Url == homePage:
				return search(terms, EntryOf(task), []edge{{other + "/logo.png", crawl.HopEmbed}})
			case task.Url == other+"/logo.png" && cookieOf(task, "there") == "":
				t.Errorf("%s is asked for without its cookie", task.Url)
			}
			return &wire.Result{Status: 200}
		}
		if d.run(nil); d.archived()[other+"/logo.png"] != 1 {
			t.Fatalf("it has saved %v", d.archived())
		}
	})
}

func TestALinkThatServesOnceIsAskedForOnceWhateverItsRedirectLooksLike(t *testing.T) {
	for _, c := range []struct{ path, cookie string }{
		{"/get?ticket=7", ""},
		{"/get?ticket=7", "PHPSESSID=8f14e45fceea167a; Path=/"},
		{"/get/7", "PHPSESSID=8f14e45fceea167a; Path=/"},
		{"/get?from=h0.test&ticket=7", ""},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := newDividedBench(t, rand.New(rand.NewPCG(1, 1)), 2, func(s *crawl.Spec) { s.Seeds = []string{homePage} })
			d.start()
			target, requests := "http://"+d.elsewhereThan(homePage)+c.path, map[string]int{}
			d.site = func(b *bench, terms *Terms, task *wire.Task) *wire.Result {
				if requests[task.Url]++; task.Url == homePage {
					return redirectIn(b, terms, task, 302, target, c.cookie)
				}
				return &wire.Result{Status: 200}
			}
			if d.run(nil); requests[homePage] != 1 || requests[target] != 1 || d.archived()[target] != 1 {
				t.Errorf("%v: after %v it has saved %v", c, requests, d.archived())
			}
		})
	}
}

// behindSignIn is a web in which each seed sends new visitors through some other domains, and then through its own /welcome.
// All seeds share the URLs of those checks, unless the query names the seed.
func behindSignIn(hops int, shared bool) func(*bench, *Terms, *wire.Task) *wire.Result {
	return func(b *bench, terms *Terms, task *wire.Task) *wire.Result {
		where, page, _ := strings.Cut(task.Url, "?")
		var hop int
		_, err := fmt.Sscanf(where, "http://check%d.test/", &hop)
		if set := chainOf(EntryOf(task)).Cookies; shared && err == nil && len(set) > 0 {
			page = set[0].Value // as if a cookie of the check's own domain said so
		}
		next := func(page string, set ...string) *wire.Result {
			if shared {
				page = ""
			}
			return redirectIn(b, terms, task, 302, fmt.Sprintf("http://check%d.test/?%s", hop+1, page), set...)
		}
		switch {
		case task.Robots, page == "" && cookieOf(task, "seen") != "":
			return &wire.Result{Status: 200}
		case page == "" && err == nil:
			return &wire.Result{Status: 400}
		case page == "":
			return next(task.Url, "back="+task.Url)
		case err != nil:
			return redirectIn(b, terms, task, 302, page, "seen=1; Path=/; Max-Age=86400")
		case hop < hops:
			return next(page)
		}
		return redirectIn(b, terms, task, 302, weburl.Origin(page)+"/welcome?"+page)
	}
}

func (d *dividedBench) wantOnly(pages []string) {
	d.t.Helper()
	archived, end := d.archived(), d.head.Position
	for _, page := range pages {
		if archived[page] != 1 {
			d.t.Errorf("%s is saved %d times", page, archived[page])
		}
		delete(archived, page)
	}
	if len(archived) > 0 || end.Discovered != int64(len(pages)) || len(end.Warnings) > 0 {
		d.t.Errorf("it has also saved %v, has discovered %d, and warns %v", archived, end.Discovered, end.Warnings)
	}
}

func TestPagesGetThroughChecksInOtherPartsWhoeverCrashes(t *testing.T) {
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		pages := numbered("http://s%d.test/", 12)
		d := newDividedBench(t, random, 2+random.IntN(4), func(s *crawl.Spec) {
			s.Seeds, s.Politeness.DelayMS = pages, int64(random.IntN(2)*500)
		})
		d.site, d.crashes = behindSignIn(1+random.IntN(3), seed%2 == 1), seed%3 > 0
		d.start()
		d.run(nil)
		d.wantOnly(pages)
	})
}

// Far more pages redirect to one host than its part has room for.
func TestAnyNumberOfPagesGetThroughACheckInAnotherPart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pages := numbered("http://s%d.test/", 500)
		d := newDividedBench(t, rand.New(rand.NewPCG(1, 1)), 4, func(s *crawl.Spec) {
			s.Seeds, s.Politeness.Robots, s.Politeness.DelayMS = pages, crawl.RobotsIgnore, 0
		})
		d.site = behindSignIn(1, false)
		d.start()
		for _, part := range d.parts {
			part.hoard("") // That leaves room for 128.
		}
		refused := false
		d.run(func() bool {
			for _, part := range d.parts {
				refused = refused || part.p.chains.redirects.refusesLetters(true)
			}
			return false
		})
		if d.wantOnly(pages); !refused {
			t.Error("no part was ever full")
		}
	})
}

func TestAnyWebOfRedirectsBetweenPartsEndsSoonWithEachURLSavedOnce(t *testing.T) {
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		urls, limit, began := numbered("http://s%d.test/", 14), 1+random.Int64N(16), time.Now()
		d := newDividedBench(t, random, 2+random.IntN(3), func(s *crawl.Spec) {
			if s.Seeds, s.Scope.Kind, s.Politeness.DelayMS = urls[:5], crawl.ScopeAny, 0; seed%2 == 1 {
				s.Limits.MaxPages = &limit
			}
		})
		to, answers := map[string]int{}, rand.New(rand.NewPCG(seed, 335))
		for _, url := range urls {
			to[url] = 3 + answers.IntN(14)
		}
		d.site, d.crashes, d.splits = func(b *bench, terms *Terms, task *wire.Task) *wire.Result {
			if n := to[task.Url]; !task.Robots && n < len(urls) {
				return redirectIn(b, terms, task, int32(301+n%2), urls[n], strings.Repeat("a=1", n%3/2))
			}
			return &wire.Result{Status: 200}
		}, seed%3 == 1, int(seed%4/2)
		d.start()
		d.run(nil)
		archived, end := d.archived(), d.head.Position
		if end.Saved != int64(len(archived)) || time.Since(began) >= maxRedirectWait {
			t.Errorf("after %v it has saved %v, and counts %d", time.Since(began), archived, end.Saved)
		}
		if atLimit := d.ending.Reason != ""; atLimit && end.Saved != limit || !atLimit && end.Discovered != end.Saved+end.Failed {
			t.Errorf("with a limit of %d it has ended at %v", limit, end)
		}
	})
}

func TestMaxPagesSavesNoPageAsTheRedirectToItsCheckInAnotherPart(t *testing.T) {
	overSoManySeeds(t, dividedSeeds(), func(t *testing.T, seed uint64, random *rand.Rand) {
		limit, began := 1+random.Int64N(10), time.Now()
		d := newDividedBench(t, random, 2+random.IntN(3), func(s *crawl.Spec) {
			s.Seeds, s.Limits.MaxPages, s.Politeness.DelayMS = numbered("http://s%d.test/", 12), &limit, 0
		})
		d.site = behindSignIn(1+random.IntN(2), false)
		d.start()
		d.run(nil)
		if archived := d.archived(); len(archived) != int(limit) || strings.Contains(fmt.Sprint(archived), "redirects") || time.Since(began) >= maxRedirectWait {
			t.Errorf("after %v, and with a limit of %d, it has saved %v", time.Since(began), limit, archived)
		}
	})
}

// The redirect's target is in its own part, and must leave the last page to the other part's picture.
func TestAHeldRedirectLeavesTheLastPageToAnotherPartsEmbed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDividedBench(t, rand.New(rand.NewPCG(1, 1)), 2, func(s *crawl.Spec) {
			s.Seeds, s.Limits.MaxPages = []string{homePage}, new(int64(2))
			s.Politeness.Robots, s.Politeness.DelayMS = crawl.RobotsIgnore, 10_000
		})
		d.start()
		moved, began := "http://"+d.elsewhereThan(homePage)+"/", time.Now()
		d.spec.Seeds = append(d.spec.Seeds, moved)
		d.site = func(b *bench, terms *Terms, task *wire.Task) *wire.Result {
			switch task.Url {
			case homePage:
				return search(terms, EntryOf(task), []edge{{homePage + "logo.png", crawl.HopEmbed}})
			case moved:
				return redirectIn(b, terms, task, 302, moved+"new")
			}
			return &wire.Result{Status: 200}
		}
		d.start()
		d.run(nil)
		if archived := d.archived(); len(archived) != 2 || archived[homePage+"logo.png"] != 1 || time.Since(began) >= maxRedirectWait {
			t.Errorf("after %v it has saved %v", time.Since(began), archived)
		}
	})
}

// Otherwise the targets that another part has inherited would wait for its letters, and keep the crawl from ending.
func TestAPartThatHasLetItsRedirectGoIsNotAskingAnyMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDividedBench(t, rand.New(rand.NewPCG(1, 1)), 2, func(s *crawl.Spec) { s.Seeds = []string{homePage} })
		d.site = func(b *bench, terms *Terms, task *wire.Task) *wire.Result {
			if task.Url != homePage {
				return &wire.Result{Status: 200}
			}
			result := redirectIn(b, terms, task, 302, homePage+"new")
			result.Redirect.Records = nil // It is too large to hold.
			return result
		}
		d.start()
		d.run(nil)
		for _, part := range d.parts {
			d.callRoot(part)
			if status := part.p.Report(part.now).Status; status.Asking {
				t.Errorf("the crawl has ended, and %s reports %v", part.head.Partition, status)
			}
		}
	})
}
