package partition

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestNoLimitSavesAPageAsTheRedirectToItsCheck(t *testing.T) {
	for name, limit := range map[string]func(*crawl.Limits, int64){
		"pages":  func(l *crawl.Limits, n int64) { l.MaxPages = &n },
		"host":   func(l *crawl.Limits, n int64) { l.MaxPagesPerHost = &n },
		"domain": func(l *crawl.Limits, n int64) { l.MaxPagesPerDomain = &n },
		"bytes":  func(l *crawl.Limits, n int64) { l.MaxBytes = new(100 * n) },
	} {
		for n := int64(2); n < 14; n++ {
			b := newBench(t, func(s *crawl.Spec) { limit(&s.Limits, n) })
			b.site = func(task *wire.Task) (result *wire.Result) {
				back, isCheck := strings.CutPrefix(task.Url, "http://h0.test/check?")
				switch {
				case task.Robots:
					return &wire.Result{Status: 404}
				case task.Url == homePage:
					result = linking(crawl.HopLink, articles(30)...)
				case isCheck:
					result = b.redirecting(task, "http://h0.test/article"+back, "ok=1; Path=/")
				case cookieOf(task, "ok") == "":
					result = b.redirecting(task, "http://h0.test/check?"+strings.TrimPrefix(task.Url, "http://h0.test/article"))
				default:
					result = &wire.Result{Status: 200}
				}
				result.RecordBytes = 100
				return result
			}
			b.runToEnd()
			if records := fmt.Sprint(b.records()); strings.Contains(records, "redirects") {
				t.Errorf("%s %d: the archive has %s", name, n, records)
			}
			if saved := b.head.Position.GetSaved(); saved != n && name != "bytes" || saved < 2 || saved > 30 {
				t.Errorf("%s %d: %d are saved", name, n, saved)
			}
		}
	}
}

// behindChecks is a site whose articles send each new visitor through so many checks of cookies.
func (b *bench) behindChecks(pages, hops int) {
	b.site = func(task *wire.Task) (result *wire.Result) {
		var hop, page int
		_, err := fmt.Sscanf(task.Url, "http://h0.test/check%d?%d", &hop, &page)
		switch {
		case task.Robots:
			return &wire.Result{Status: 404}
		case task.Url == homePage:
			result = linking(crawl.HopLink, articles(pages)...)
			result.Status = 200
		case err == nil && hop < hops:
			result = b.redirecting(task, fmt.Sprintf("http://h0.test/check%d?%d", hop+1, page))
		case err == nil:
			result = b.redirecting(task, fmt.Sprint("http://h0.test/article", page), "ok=1; Path=/")
		case cookieOf(task, "ok") == "":
			result = b.redirecting(task, "http://h0.test/check1?"+strings.TrimPrefix(task.Url, "http://h0.test/article"))
		default:
			result = &wire.Result{Status: 200}
		}
		result.RecordBytes = 100
		return result
	}
}

func TestALimitThatIsLiftedLeavesNoTraceOnPagesBehindChecks(t *testing.T) {
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 153))
		b := newBench(t, func(s *crawl.Spec) { s.Politeness.DelayMS = int64(random.IntN(2) * 1000) })
		b.behindChecks(20, 1+random.IntN(2))
		steps := func(n int) {
			for ; n > 0 && b.ending == nil; n-- {
				b.advance(time.Duration(1+random.IntN(10)) * 100 * time.Millisecond)
				if b.visit(); random.IntN(10) == 0 {
					b.takeOver()
				} else if random.IntN(2) == 0 {
					b.commit()
				}
			}
		}
		for range 3 {
			if steps(random.IntN(8)); b.ending != nil {
				break
			}
			b.change(func(s *crawl.Spec) {
				if seed%2 == 0 {
					s.Limits.MaxBytes = new(int64(100))
				} else {
					s.Limits.MaxPages = new(b.head.Position.GetSaved() + random.Int64N(3))
				}
			})
			lift := func(s *crawl.Spec) { s.Limits.MaxBytes, s.Limits.MaxPages = nil, nil }
			if steps(random.IntN(6)); b.ending == nil {
				b.change(lift)
			} else {
				lift(&b.spec)
				b.overtakeEnd()
			}
		}
		if b.ending == nil {
			b.runToEnd()
		}
		if end := b.head.Position; end.Saved != 21 || end.Discovered != 21 || len(end.Warnings) > 0 || strings.Contains(fmt.Sprint(b.records()), "redirects") {
			t.Errorf("seed %d: %d are saved of %d, with %v", seed, end.Saved, end.Discovered, end.Warnings)
		}
	}
}

func TestALimitEndsACrawlThatKeepsALinkedCheckForLast(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Limits.MaxBytes = new(int64(1500)) })
	b.behindChecks(1, 1)
	checking := b.site
	b.site = func(task *wire.Task) *wire.Result {
		var n int
		if _, err := fmt.Sscanf(task.Url, "http://h0.test/open%d", &n); err != nil && cookieOf(task, "ok") == "" {
			return checking(task)
		}
		result := linking(crawl.HopLink, "http://h0.test/check1?0", fmt.Sprint("http://h0.test/open", n+1))
		result.Status, result.RecordBytes = 200, 100
		return result
	}
	if b.runToEnd(); b.ending.Reason != string(crawl.StopBytes) {
		t.Errorf("it has ended for %q", b.ending.Reason)
	}
	end := b.head.Position
	b.wantWarningCounts(map[crawl.WarningCode]int64{crawl.WarnCrawlLimit: end.Discovered - end.Saved})
}

// withRedirectsElsewhere is a site of 30 articles that each redirect to a host of their own, where a page has so many links.
func (b *bench) withRedirectsElsewhere(links int) {
	b.site = func(task *wire.Task) *wire.Result {
		if n, ok := strings.CutPrefix(task.Url, "http://h0.test/article"); ok {
			return b.redirecting(task, "http://to"+n+".h0.test/", "seen=1")
		} else if task.Url == homePage {
			return linking(crawl.HopLink, articles(30)...)
		}
		return withStatus(200, linking(crawl.HopLink, numbered(task.Url+"%d/", links)...))
	}
}

func TestACrawlIsPausedOnlyIfItShowsMorePendingThanMaxFrontier(t *testing.T) {
	const limit = 30
	b := newBench(t, func(s *crawl.Spec) {
		ignoringRobots(s)
		s.Scope.Kind, s.Limits.MaxFrontier = crawl.ScopeAny, new(int64(limit))
	})
	b.withRedirectsElsewhere(3)
	b.runToEnd()
	if at := b.head.Position; at.Discovered-at.Saved-at.Failed <= limit {
		t.Errorf("it has stopped with %d URLs discovered, and %d saved", at.Discovered, at.Saved)
	}
}

func TestALimitLeavesNoTargetInTheCountsWithoutItsRedirect(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) {
		ignoringRobots(s)
		s.Scope.Kind, s.Limits.MaxPagesPerDomain = crawl.ScopeAny, new(int64(2))
	})
	b.withRedirectsElsewhere(0)
	b.runToEnd()
	named := int64(1 + 30)
	for _, url := range articles(30) {
		named += int64(b.archived()[url] + b.archived()[url+" redirects"])
	}
	if b.head.Position.Discovered > named {
		t.Errorf("it has discovered %d URLs, and its saved pages name %d", b.head.Position.Discovered, named)
	}
}

func TestAPageThatComesBackFromAnotherHostsCheckGetsTheLastRoomOfMaxPages(t *testing.T) {
	const page, check = "http://h1.h0.test/page", "http://login.h0.test/check"
	b := newBench(t, func(s *crawl.Spec) { s.Scope.Kind, s.Limits.MaxPages = crawl.ScopeAny, new(int64(2)) })
	b.site = func(task *wire.Task) *wire.Result {
		switch {
		case task.Url == homePage:
			return linking(crawl.HopLink, page)
		case task.Url == check:
			return b.redirecting(task, page, "ok=1; Path=/; Domain=h0.test")
		case task.Url == page && cookieOf(task, "ok") == "":
			return b.redirecting(task, check)
		}
		return &wire.Result{Status: 200}
	}
	if b.runToEnd(); b.archived()[page] != 1 || b.head.Position.Saved != 2 {
		t.Errorf("it has archived %v, and ended at %v", b.archived(), b.head.Position)
	}
}
