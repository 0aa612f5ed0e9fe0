package ledger_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A habit is what a crawl does to each holder, once it is out of any quarantine.
type habit struct {
	savesAfter time.Duration // its first page; zero is never
	killsAfter time.Duration // zero is never
}

var (
	brisk     = habit{savesAfter: 100 * time.Millisecond}
	sluggish  = habit{savesAfter: 20 * time.Second}
	deadly    = habit{killsAfter: 50 * time.Millisecond}
	insidious = habit{savesAfter: 100 * time.Millisecond, killsAfter: 3 * time.Second}
)

// A ward is workers that obey quarantines, and are restarted as `up` does it.
type ward struct {
	*cluster
	mu     sync.Mutex
	habits map[string]habit
	idled  map[string]time.Duration // in quarantine, by crawl
	kills  map[int]func()           // by worker
	holder map[string]int
	deaths int
}

func newWard(c *cluster, workers int) *ward {
	w := &ward{cluster: c, habits: map[string]habit{}, idled: map[string]time.Duration{}, kills: map[int]func(){}, holder: map[string]int{}}
	for i := range workers {
		c.tasks.Go(func() { w.supervise(i) })
	}
	time.Sleep(time.Second)
	return w
}

func (w *ward) locked(do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	do()
}

func (w *ward) admit(h habit, n int) (ids []string) {
	for range n {
		id := w.submit("library").ID
		w.locked(func() { w.habits[id] = h })
		ids = append(ids, id)
	}
	return ids
}

func renewalOf(worker int, lease string) *wire.RenewRequest {
	request := renewal(lease, true)
	request.Lease.Name = fmt.Sprint(worker)
	return request
}

func (w *ward) supervise(worker int) {
	for life := 0; wait.Sleep(w.ctx, 200*time.Millisecond); life++ {
		ctx, kill := context.WithCancel(w.ctx)
		w.locked(func() { w.kills[worker] = kill })
		request := renewalOf(worker, fmt.Sprint(worker, ".", life))
		w.tasks.Go(func() { w.watch(ctx, worker, request.Lease.Id, kill) })
		_, _ = w.ledgers[1].Leave(w.ctx, &wire.LeaveRequest{Lease: fmt.Sprint(worker, ".", life-1)})
		for alive := true; alive; alive = wait.Sleep(ctx, 500*time.Millisecond) {
			_, _ = w.ledgers[1].Renew(ctx, request)
		}
		w.locked(func() { w.deaths++ })
	}
}

func (w *ward) watch(ctx context.Context, worker int, lease string, kill func()) {
	request := &wire.WatchRequest{Lease: lease, Known: map[string]*wire.AssignmentVersion{}}
	for wait.Sleep(ctx, 10*time.Millisecond) {
		reply, _ := w.ledgers[1].Watch(ctx, request)
		if slices.ContainsFunc(reply.GetChanged(), func(a *wire.Assignment) bool { return a.Head.Losses.GetPoints() > 1 }) {
			_, _ = w.ledgers[1].Renew(ctx, renewalOf(worker, lease))
		}
		for _, a := range reply.GetChanged() {
			request.Known[a.Crawl] = &wire.AssignmentVersion{Token: a.Head.Token, Version: a.Version}
			w.locked(func() { w.holder[a.Crawl] = worker })
			w.tasks.Go(func() { w.hold(ctx, lease, a, kill) })
		}
	}
}

func (w *ward) hold(ctx context.Context, lease string, a *wire.Assignment, kill func()) {
	var h habit
	began := time.Now()
	wait.Sleep(ctx, time.Duration(a.QuarantineMs)*time.Millisecond)
	w.locked(func() { w.idled[a.Crawl] += time.Since(began) })
	wait.Sleep(ctx, time.Millisecond) // for admit
	w.locked(func() { h = w.habits[a.Crawl] })
	if h.savesAfter > 0 && wait.Sleep(ctx, h.savesAfter) {
		commit := advance(a, a.Head.Position.Sequence+1, a.Head.Position.Saved+1)
		_, _ = w.ledgers[1].Commit(ctx, &wire.CommitRequest{Lease: lease, Commits: []*wire.Commit{commit}})
	}
	if h.killsAfter > 0 && wait.Sleep(ctx, h.killsAfter) {
		kill()
	}
}

// toll returns the deaths so far, and the most that one of the crawls has spent in quarantine.
func (w *ward) toll(crawls []string) (deaths int, idled time.Duration) {
	w.locked(func() {
		deaths = w.deaths
		for _, id := range crawls {
			idled = max(idled, w.idled[id])
		}
	})
	return deaths, idled
}

func TestCrawlThatKillsWithoutEvidenceEndsUpInQuarantineAlone(t *testing.T) {
	for name, culprits := range map[string]struct {
		habit
		n int
	}{"deadly": {deadly, 1}, "two deadly": {deadly, 2}, "insidious": {insidious, 1}} {
		for _, workers := range []int{1, 2, 3, 10} {
			t.Run(fmt.Sprint(name, " on ", workers), func(t *testing.T) {
				simulate(t, options{maxRunning: 100}, func(c *cluster) {
					w := newWard(c, workers)
					innocents := append(w.admit(brisk, 15), w.admit(sluggish, 15)...)
					time.Sleep(30 * time.Second)
					guilty := w.admit(culprits.habit, culprits.n)
					time.Sleep(time.Minute)
					first, _ := w.toll(innocents)
					time.Sleep(4 * time.Minute)
					early, idled := w.toll(innocents)
					time.Sleep(5 * time.Minute)
					all, idledInAll := w.toll(innocents)
					c.Logf("deaths: %d in a minute, %d in five, %d in ten; an innocent crawl lost up to %v", first, early, all, idledInAll.Round(time.Second))
					if all-early > 2*len(guilty) || idledInAll > idled || idled > time.Minute {
						c.Errorf("no peace: %d deaths in the last five minutes, and an innocent crawl lost %v", all-early, idledInAll)
					}
					for _, id := range append(guilty, innocents...) {
						c.wantState(id, crawl.Running)
					}
				})
			})
		}
	}
}

// Five deaths make suspects of all. Each culprit then costs at most six to be singled out of
// 33 crawls, and five returns in ten minutes. A search that forgets its results takes hundreds.
func TestSeveralCulpritsAreFoundByHalving(t *testing.T) {
	simulate(t, options{maxRunning: 100}, func(c *cluster) {
		w := newWard(c, 1)
		w.admit(brisk, 15)
		w.admit(sluggish, 15)
		time.Sleep(30 * time.Second)
		guilty := w.admit(deadly, 3)
		time.Sleep(10 * time.Minute)
		if deaths, _ := w.toll(nil); deaths > 5+len(guilty)*(6+5) {
			c.Errorf("%d deaths", deaths)
		}
	})
}

func TestKillsFromOutsideQuarantineNobody(t *testing.T) {
	for name, storm := range map[string]struct {
		kills   int
		gap     time.Duration
		victims string
	}{
		"a holder, as soon as it has saved": {12, time.Second, "holder"},
		"a holder, for ten minutes":         {100, 6 * time.Second, "holder"},
		"at random, for ten minutes":        {100, 6 * time.Second, "any"},
		"every worker at once":              {12, 3 * time.Second, "all"},
	} {
		for _, workers := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " on ", workers), func(t *testing.T) {
				simulate(t, options{maxRunning: 100}, func(c *cluster) {
					w, random := newWard(c, workers), rand.New(rand.NewPCG(1, 2))
					crawls := w.admit(brisk, 6)
					if storm.gap > time.Second { // or they could never save a page, and would look deadly
						crawls = append(crawls, w.admit(sluggish, 6)...)
					}
					for range storm.kills {
						time.Sleep(storm.gap)
						w.locked(func() {
							victim := map[string]int{"holder": w.holder[crawls[0]], "any": random.IntN(workers)}[storm.victims]
							for worker, kill := range w.kills {
								if worker == victim || storm.victims == "all" {
									kill()
								}
							}
						})
					}
					time.Sleep(time.Minute)
					if deaths, idled := w.toll(crawls); deaths < storm.kills || idled > 0 {
						c.Errorf("after %d deaths a crawl has been in quarantine for %v", deaths, idled)
					}
				})
			})
		}
	}
}

func TestDeathDuringQuarantineClearsACrawl(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		w := newWard(c, 1)
		id := w.admit(deadly, 1)[0]
		for time.Duration(c.crawl(id).Head.Losses.GetQuarantineNs()) < 10*time.Second {
			if deaths, _ := w.toll(nil); deaths > 10 {
				c.Fatal("no quarantine")
			}
			time.Sleep(time.Second)
		}
		w.locked(func() {
			w.habits[id] = brisk
			w.kills[0]()
		})
		time.Sleep(2 * time.Second)
		if head := c.crawl(id).Head; head.Position.Saved == 0 || head.Losses.GetPoints() > 0 {
			c.Errorf("head %v", head)
		}
	})
}
