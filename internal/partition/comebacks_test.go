package partition

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestABareNameIsAskedForAgainIfHTTPLeadsBackThroughAnotherAddress(t *testing.T) {
	const secure, plain, between = "https://h0.test/", "http://h0.test/", "http://www.h0.test/"
	w, isBack := newTroubledWeb(t, 1, 1000, func(s *crawl.Spec) { s.Seeds = []string{"h0.test"} }), false
	w.status = func(url string, _ time.Duration) int {
		isBack = isBack || url == between
		return statusIf(strings.HasPrefix(url, "https:") && !isBack, reset)
	}
	w.site = func(task *wire.Task) *wire.Result {
		if target := map[string]string{plain: between, between: secure}[task.Url]; target != "" {
			return linking(crawl.HopRedirect, target)
		}
		return &wire.Result{}
	}
	w.crawl(time.Hour)
	archived := w.archived()
	if archived[plain] != 1 || archived[between] != 1 {
		t.Fatalf("it has not followed the way by http, and has saved %v", archived)
	}
	if archived[secure] != 1 {
		t.Errorf("https is back, but it has saved only %v", archived)
	}
}

func TestASeedThatIsAddedAtMaxSecondsIsPending(t *testing.T) {
	const added = "http://added.test/"
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(*crawl.Spec) {})
		b.site = func(task *wire.Task) *wire.Result { return withStatus(200, tree(200, 1)(task)) }
		b.stepUntil(func() bool { return b.head.Position.GetSaved() > 3 })
		b.change(func(s *crawl.Spec) { s.Limits.MaxSeconds = new(int64(0)) })
		b.stepUntil(b.hasEnded)
		pending := func() int64 { return b.head.Position.Discovered - b.head.Position.Saved - b.head.Position.Failed }
		stopped := func() int64 { return b.head.Position.Skips[string(crawl.StopSeconds)] }
		pendingBefore, stoppedBefore := pending(), stopped()
		b.overtakeEnd()
		b.addSeeds(added)
		b.change(func(*crawl.Spec) {})
		if b.stepUntil(b.hasEnded); b.archived()[added] != 0 || stopped() != stoppedBefore+1 {
			t.Fatalf("the limit has not stopped the seed: %v", b.head.Position)
		}
		if pending() != pendingBefore+1 {
			t.Errorf("%d URLs were pending without the seed, and %d are with it", pendingBefore, pending())
		}
	})
}

// The link waits to be read again as a seed, but the limit keeps it from being saved.
func TestACrawlEndsAtItsLimitAfterAQueuedLinkHasBecomeASeed(t *testing.T) {
	const last = "http://h0.test/last"
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(*crawl.Spec) {})
		b.site = func(task *wire.Task) *wire.Result {
			var urls []string
			for i := range 300 {
				urls = append(urls, fmt.Sprint("http://h0.test/", i))
			}
			return withStatus(200, linking(crawl.HopLink, append(urls, last)...))
		}
		b.stepUntil(func() bool { return b.head.Position.GetSaved() > 0 })
		b.addSeeds(last)
		b.change(func(s *crawl.Spec) { s.Limits.MaxSeconds = new(int64(0)) })
		if b.stepUntil(b.hasEnded); b.archived()[last] != 0 {
			t.Error("the limit has not stopped the seed")
		}
	})
}

func TestAQueuedLinkReturnsWhenItsExclusionIsLifted(t *testing.T) {
	const excluded = "http://h0.test/excluded"
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, func(*crawl.Spec) {})
		b.site = func(task *wire.Task) *wire.Result {
			if task.Path == "" {
				return withStatus(200, linking(crawl.HopLink, excluded, "http://h0.test/1"))
			}
			return withStatus(200, tree(40, 1)(task))
		}
		b.stepUntil(func() bool { return b.head.Position.GetSaved() > 0 })
		b.change(func(s *crawl.Spec) { s.Scope.Exclude = []string{"excluded"} })
		b.stepUntil(func() bool { return b.head.Position.GetFailed() == 1 })
		b.change(func(s *crawl.Spec) { s.Scope.Exclude = nil })
		if b.stepUntil(b.hasEnded); b.archived()[excluded] != 1 {
			t.Errorf("%s is not saved, and the crawl warns %v", excluded, b.warnings())
		}
	})
}
