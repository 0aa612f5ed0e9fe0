package partition

import (
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestACheckOfCookiesThatIsAPageTooIsSavedOnce(t *testing.T) {
	const front = "http://h0.test/front"
	for name, seedsAnswer := range map[string]func(*bench, *wire.Task) *wire.Result{
		"the seed links to it":     func(*bench, *wire.Task) *wire.Result { return linking(crawl.HopLink, front) },
		"the seed redirects to it": func(b *bench, task *wire.Task) *wire.Result { return b.redirecting(task, front) },
	} {
		for seed := range uint64(30) {
			b := newBench(t, func(*crawl.Spec) {})
			b.site = func(task *wire.Task) *wire.Result {
				switch archived, known := b.archived(), cookieOf(task, "seen") != ""; {
				case archived[task.Url]+archived[task.Url+" redirects"] > 0:
					t.Errorf("%s, seed %d: %s is saved, and was asked for again", name, seed, task.Url)
				case task.Url == homePage && known:
					return seedsAnswer(b, task)
				case task.Url == homePage:
					return b.redirecting(task, front)
				case task.Url == front && !known:
					return b.redirecting(task, homePage, "seen=1; Path=/")
				case !task.Robots:
					return linking(crawl.HopLink, append(articles(3), front)...)
				}
				return &wire.Result{}
			}
			b.runWithCrashes(seed)
			if end := b.head.Position; b.archived()[front] != 1 || end.Saved != 5 || end.Discovered != 5 || hasWarned(end, crawl.WarnRedirectLoop) {
				t.Errorf("%s, seed %d: archived %v, and ended at %v", name, seed, b.archived(), end)
			}
		}
	}
}

func TestALinkedCheckIsSavedOnceNoOtherPageNeedsIt(t *testing.T) {
	const check, behind = "http://h0.test/check", "http://h0.test/behind"
	for seed := range uint64(20) {
		b, pages := newBench(t, func(*crawl.Spec) {}), articles(4)
		b.site = func(task *wire.Task) *wire.Result {
			switch {
			case task.Robots:
				return &wire.Result{}
			case b.archived()[task.Url] > 0:
				t.Errorf("seed %d: %s is saved, and was asked for again", seed, task.Url)
			case task.Url == homePage:
				return linking(crawl.HopLink, pages[0])
			case task.Url == check && cookieOf(task, "back") == "":
				return linking(crawl.HopLink, behind)
			case task.Url == check:
				return b.redirecting(task, cookieOf(task, "back"), "seen=1; Path=/")
			case cookieOf(task, "seen") == "":
				return b.redirecting(task, check, "back="+task.Url)
			}
			return linking(crawl.HopLink, append([]string{check}, pages...)...)
		}
		b.runWithCrashes(seed)
		archived, end := b.archived(), b.head.Position
		if archived[pages[3]]+archived[check]+archived[behind] != 3 || end.Saved != 7 || end.Discovered != 7 || hasWarned(end, crawl.WarnRedirectLoop) {
			t.Errorf("seed %d: archived %v, and ended at %v", seed, archived, end)
		}
	}
}
