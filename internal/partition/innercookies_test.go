package partition

import (
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestOnlyAPageThatTurnsItsVisitorAwayGetsAnInnerPagesCookies(t *testing.T) {
	const hall, plain = "http://h0.test/hall", "http://h0.test/plain"
	for name, turnAway := range map[string]func(*bench, *wire.Task) *wire.Result{
		"by a redirect": func(b *bench, task *wire.Task) *wire.Result { return b.redirecting(task, hall) },
		"to a new page": func(b *bench, task *wire.Task) *wire.Result { return b.redirecting(task, task.Url+"/sorry") },
		"by a notice": func(_ *bench, task *wire.Task) *wire.Result {
			if crawl.Details(task.Details).Get(crawl.InnerCookies) != InnerCookiesKept {
				return &wire.Result{Outcome: wire.Outcome_UNREADABLE}
			}
			return &wire.Result{Outcome: wire.Outcome_ASK_AGAIN, Details: task.Details, WantsCookies: true}
		},
	} {
		for seed := range uint64(6) {
			b, pages := newBench(t, func(*crawl.Spec) {}), articles(5)
			b.site = func(task *wire.Task) *wire.Result {
				switch {
				case cookieOf(task, "lang") != "", task.Url == plain && len(task.Cookie) > 0:
					t.Errorf("%s, seed %d: asked for %v", name, seed, task)
				case task.Url == homePage:
					return linking(crawl.HopLink, hall)
				case task.Url == hall:
					return b.setting(task, linking(crawl.HopLink, append(pages, plain)...), "ticket=81f2", "lang=cy")
				case slices.Contains(pages, task.Url) && cookieOf(task, "ticket") == "":
					return turnAway(b, task)
				}
				return &wire.Result{Status: 200}
			}
			b.runWithCrashes(seed)
			if archived := b.archived(); slices.ContainsFunc(pages, func(url string) bool { return archived[url] != 1 }) {
				t.Errorf("%s, seed %d: archived %v", name, seed, archived)
			}
		}
	}
}
