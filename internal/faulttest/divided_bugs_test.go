package faulttest

// These tests hold a divided crawl to promises that other tests check only for whole ones.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestADividedCrawlWithMaxPagesStartsWhileTheStoreIsAway(t *testing.T) {
	t.Parallel()
	limitPages := func(r *run) {
		arriveAt(2, 11*second, 12*second)(r)
		r.users[1].spec.Limits.MaxPages = new(int64(10))
	}
	forDividedSeeds(t, 3, someParts(), limitPages, func(r *run, d *dice) {
		u := r.users[1]
		r.sleep(10 * second)
		r.during("the store is away", func() { r.endure(6*second, pick(d, stallStore, failStore)(everyone)) })
		r.awaitCrawls()
		if !slices.ContainsFunc(r.web.requests(), func(q request) bool { return q.site == u.site && q.start < u.arrival+2*second }) {
			r.breach("the crawl did not start in time")
		}
	})
}

func TestADividedCrawlThatIsCancelledWhileNoWorkerLivesHasItsLinksCountedLater(t *testing.T) {
	t.Parallel()
	countLinks := func(r *run) {
		oneSlowGiant(r)
		u := r.users[0]
		u.judgeMore = func(final api.Crawl, saved, _ map[string]bool) {
			var breach error
			if named := u.site.namedBy(saved); final.Progress.Discovered > named {
				r.breach("it has discovered %d URLs, and its pages name only %d", final.Progress.Discovered, named)
			} else if final.Progress.Discovered < named {
				breach = fmt.Errorf("it has discovered %d of %d URLs", final.Progress.Discovered, named)
			}
			knownbug.MayShow(t, "2792", breach) // Garbage is collected within seconds here.
		}
	}
	forDividedSeeds(t, 2, someParts(), countLinks, func(r *run, _ *dice) {
		r.sleep(15*second + time.Duration(r.seed)*310*ms%(5*second))
		idle := time.Duration(r.seed%2) * 3 * time.Minute // Garbage is collected meanwhile.
		r.during("all workers are lost", func() {
			for _, lost := range r.workers {
				r.process(lost).kill()
			}
			r.users[0].cancel()
			r.sleep(idle)
			for _, lost := range r.workers {
				r.start(lost)
			}
			r.sleep(time.Minute)
		})
		r.awaitCrawls()
	})
}

// The crawl is young, so its parts have few URLs in hand. The first seed leaves it whole.
func TestADividedCrawlGoesOnWhileTheCoordinatorsRestart(t *testing.T) {
	t.Parallel()
	forDividedSeeds(t, 2, []division{{}, {parts: 5}}, oneRoomyCrawl(600, 300*ms), func(r *run, _ *dice) {
		r.sleep(3 * second)
		began := r.now()
		r.during("the coordinators restart", func() { r.restartCoordinators(8*second, r.kv.Disk) })
		var breach error
		if pause := r.longestPause(began, r.now()); pause > second {
			breach = fmt.Errorf("the crawl paused for %v", pause)
		}
		if r.divide.parts > 0 {
			knownbug.MayShow(t, "2793", breach)
		} else if breach != nil {
			r.breach("%v", breach)
		}
		r.awaitCrawls()
	})
}
