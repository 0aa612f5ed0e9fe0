package ledger_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A habit is what a crawl does to each process that runs it.
type habit struct {
	savesAfter time.Duration // its first page; zero is never
	killsAfter time.Duration // zero is never
	// takesWorker is set if a worker dies with its cell, as where the kernel ends a whole container.
	takesWorker bool
}

var (
	brisk     = habit{savesAfter: 100 * time.Millisecond}
	sluggish  = habit{savesAfter: 20 * time.Second}
	deadly    = habit{killsAfter: 50 * time.Millisecond}
	sly       = habit{savesAfter: 100 * time.Millisecond, killsAfter: 100 * time.Millisecond}
	insidious = habit{savesAfter: 100 * time.Millisecond, killsAfter: 3 * time.Second}
	fatal     = habit{killsAfter: 50 * time.Millisecond, takesWorker: true}
)

const processStart = 200 * time.Millisecond

// A ward is workers that try suspects in cells, and are restarted as `up` does it.
type ward struct {
	*cluster
	mu     sync.Mutex
	habits map[string]habit
	idled  map[string]time.Duration // waiting to be run, by crawl
	tried  map[string]time.Duration // in cells
	kills  map[int]func()           // by worker
	holder map[string]int
	deaths int
}

// A life is one process of a worker.
type life struct {
	ctx       context.Context
	kill      func()
	lease     *wire.Lease
	cells     *semaphore.Weighted
	lostCells atomic.Bool // they died with it
}

func newWard(c *cluster, workers int) *ward {
	w := &ward{
		cluster: c, habits: map[string]habit{}, idled: map[string]time.Duration{}, tried: map[string]time.Duration{},
		kills: map[int]func(){}, holder: map[string]int{},
	}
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
		time.Sleep(time.Millisecond)
	}
	return ids
}

func (w *ward) renew(ctx context.Context, lease *wire.Lease) {
	_, _ = w.ledgers[1].Renew(ctx, &wire.RenewRequest{Lease: lease, First: true})
}

func (w *ward) keep(ctx context.Context, lease *wire.Lease) {
	for alive := true; alive; alive = wait.Sleep(ctx, 500*time.Millisecond) {
		w.renew(ctx, lease)
	}
}

func (w *ward) leave(lease string) {
	_, _ = w.ledgers[1].Leave(w.ctx, &wire.LeaveRequest{Lease: lease})
}

func (w *ward) supervise(worker int) {
	for n := 0; wait.Sleep(w.ctx, processStart); n++ {
		l := &life{lease: &wire.Lease{Id: fmt.Sprint(worker, ".", n), Name: fmt.Sprint(worker), Slots: 8}}
		l.cells = semaphore.NewWeighted(wire.CellsPerWorker)
		l.ctx, l.kill = context.WithCancel(w.ctx)
		w.locked(func() { w.kills[worker] = l.kill })
		w.tasks.Go(func() { w.watch(l, worker) })
		if n > 0 {
			w.leave(fmt.Sprint(worker, ".", n-1))
		}
		w.keep(l.ctx, l.lease)
		w.locked(func() { w.deaths++ })
	}
}

func (w *ward) watch(l *life, worker int) {
	request := &wire.WatchRequest{Lease: l.lease.Id, Known: map[string]*wire.AssignmentVersion{}}
	for wait.Sleep(l.ctx, 10*time.Millisecond) {
		reply, _ := w.ledgers[1].Watch(l.ctx, request)
		if slices.ContainsFunc(reply.GetChanged(), func(a *wire.Assignment) bool { return a.Head.Losses.GetPoints() > 1 }) {
			w.renew(l.ctx, l.lease)
		}
		for _, id := range reply.GetRemoved() {
			delete(request.Known, id)
		}
		for _, a := range reply.GetChanged() {
			request.Known[a.Crawl] = &wire.AssignmentVersion{Token: a.Head.Token, Version: a.Version}
			w.locked(func() { w.holder[a.Crawl] = worker })
			w.tasks.Go(func() { w.hold(l, a) })
		}
	}
}

// count adds the time until its result is called to one of a crawl's totals.
func (w *ward) count(totals map[string]time.Duration, id string) func() {
	began := time.Now()
	return func() { w.locked(func() { totals[id] += time.Since(began) }) }
}

func (w *ward) hold(l *life, a *wire.Assignment) {
	var h habit
	wait.Sleep(l.ctx, time.Millisecond) // for admit
	w.locked(func() { h = w.habits[a.Crawl] })
	waited := w.count(w.idled, a.Crawl)
	wait.Sleep(l.ctx, time.Duration(a.QuarantineMs)*time.Millisecond)
	if a.TrialMs == 0 {
		waited()
		if w.run(l.ctx, l.lease, a, h) {
			l.kill()
		}
		return
	}
	cells := int64(1)
	if a.QuarantineMs > 0 {
		cells = wire.CellsPerWorker
	}
	if l.cells.Acquire(l.ctx, cells) == nil {
		defer l.cells.Release(cells)
	}
	started := wait.Sleep(l.ctx, processStart)
	if waited(); started {
		w.try(l, a, h)
	}
}

// run reports whether the crawl killed its process before ctx ended.
func (w *ward) run(ctx context.Context, lease *wire.Lease, a *wire.Assignment, h habit) bool {
	if h.savesAfter > 0 && wait.Sleep(ctx, h.savesAfter) {
		commit := advance(a, a.Head.Position.Sequence+1, a.Head.Position.Saved+1)
		_, _ = w.ledgers[1].Commit(ctx, &wire.CommitRequest{Lease: lease.Id, Commits: []*wire.Commit{commit}})
	}
	if h.killsAfter == 0 {
		<-ctx.Done()
	}
	return wait.Sleep(ctx, h.killsAfter)
}

// try runs a crawl in a cell, which hands it back when the trial is over or the worker has died.
func (w *ward) try(l *life, a *wire.Assignment, h habit) {
	defer w.count(w.tried, a.Crawl)()
	ctx, stop := context.WithTimeout(l.ctx, time.Duration(a.TrialMs)*time.Millisecond)
	defer stop()
	id := fmt.Sprint(l.lease.Id, "/", a.Crawl, "/", a.Head.Token)
	cell := &wire.Lease{Id: id, Name: id, Slots: 4, Draining: true, Cell: &wire.Cell{Crawl: a.Crawl, Token: a.Head.Token}}
	w.renew(ctx, cell)
	w.tasks.Go(func() { w.keep(ctx, cell) })
	a.Head = &wire.Head{Token: a.Head.Token + 1, Position: a.Head.Position}
	killed := w.run(ctx, cell, a, h)
	stop()
	switch {
	case killed && h.takesWorker:
		l.lostCells.Store(true)
		l.kill()
	case l.lostCells.Load():
	case !killed:
		release := &wire.Commit{Crawl: a.Crawl, Token: a.Head.Token, Ending: wire.Ending_RELEASE}
		_, _ = w.ledgers[1].Commit(w.ctx, &wire.CommitRequest{Lease: id, Commits: []*wire.Commit{release}})
		w.leave(id)
	case wait.Sleep(l.ctx, time.Second):
		_ = w.ledgers[1].Accuse(w.ctx, &wire.AccuseRequest{Death: id, Crawls: []string{a.Crawl}, Alone: true, Unexplained: true})
	}
}

// harm is the workers' deaths so far, and the most that any one of some crawls has suffered.
type harm struct {
	deaths       int
	idled, tried time.Duration
}

func (w *ward) harmTo(crawls []string) (h harm) {
	w.locked(func() {
		h.deaths = w.deaths
		for _, id := range crawls {
			h.idled, h.tried = max(h.idled, w.idled[id]), max(h.tried, w.tried[id])
		}
	})
	return h
}

func (h harm) String() string {
	return fmt.Sprintf("%d deaths, idle %.0f s, in a cell %.0f s", h.deaths, h.idled.Seconds(), h.tried.Seconds())
}

func TestCrawlThatKillsWithoutEvidenceIsStoppedAlone(t *testing.T) {
	long.AndWithRace(t)
	for name, c := range map[string]struct {
		culprits  []habit
		maxDeaths int
	}{
		"deadly":               {[]habit{deadly}, 8},
		"two deadly":           {[]habit{deadly, deadly}, 16},
		"three deadly":         {[]habit{deadly, deadly, deadly}, 24},
		"sly":                  {[]habit{sly}, 24},
		"insidious":            {[]habit{insidious}, 24},
		"deadly and insidious": {[]habit{deadly, insidious}, 32},
		"fatal":                {[]habit{fatal}, 20},
	} {
		for _, workers := range []int{1, 2, 3, 10} {
			for _, age := range []string{"new", "old"} {
				t.Run(fmt.Sprint(name, " on ", workers, ", ", age), func(t *testing.T) {
					t.Parallel()
					simulate(t, options{maxRunning: 100}, func(cl *cluster) {
						w := newWard(cl, workers)
						innocents, guilty := w.unleash(c.culprits, age == "new")
						w.wantPeace(innocents, guilty, c.maxDeaths, c.culprits[0].takesWorker)
					})
				})
			}
		}
	}
}

// For the first ten minutes it looks like TestKillsFromOutsideCostNoCrawlAnything, where no crawl may be tried.
func TestCrawlThatKillsSlowlyWithoutEvidenceIsStopped(t *testing.T) {
	long.AndWithRace(t)
	simulate(t, options{maxRunning: 100}, func(c *cluster) {
		w := newWard(c, 3)
		innocents, guilty := w.unleash([]habit{{savesAfter: 100 * time.Millisecond, killsAfter: 10 * time.Second}}, true)
		time.Sleep(40 * time.Minute)
		var breach error
		if harm := w.harmTo(innocents); harm.deaths > 30 {
			breach = fmt.Errorf("its neighbours have had %v", harm)
		}
		knownbug.Shows(t, "164", breach)
		c.wantState(guilty[0], crawl.Paused)
		for _, id := range innocents {
			c.wantState(id, crawl.Running)
		}
	})
}

// unleash starts 30 innocent crawls and the culprits. Those either arrive last, or are older
// than half of the others and have done no harm so far.
func (w *ward) unleash(culprits []habit, arrive bool) (innocents, guilty []string) {
	innocents = append(w.admit(brisk, 8), w.admit(sluggish, 7)...)
	if !arrive {
		guilty = w.admit(brisk, len(culprits))
	}
	innocents = slices.Concat(innocents, w.admit(brisk, 7), w.admit(sluggish, 8))
	time.Sleep(30 * time.Second)
	for i, h := range culprits {
		if arrive {
			guilty = append(guilty, w.admit(h, 1)...)
			continue
		}
		w.locked(func() {
			w.habits[guilty[i]] = h
			w.kills[w.holder[guilty[i]]]()
		})
	}
	return innocents, guilty
}

func (w *ward) wantPeace(innocents, guilty []string, maxDeaths int, takesWorker bool) {
	time.Sleep(5 * time.Minute)
	early := w.harmTo(innocents)
	time.Sleep(5 * time.Minute)
	all := w.harmTo(innocents)
	w.Logf("in ten minutes: %v; %d deaths in the last five", all, all.deaths-early.deaths)

	// A crawl that never dies alone cannot be paused, so it comes back now and then.
	verdict, lateDeaths := crawl.Paused, 0
	if takesWorker {
		verdict, lateDeaths = crawl.Running, 2
	}
	if all.deaths > maxDeaths || all.deaths-early.deaths > lateDeaths || all.idled > early.idled || all.idled > time.Minute {
		w.Errorf("no peace: after five minutes %v, and after ten %v", early, all)
	}
	for _, id := range guilty {
		w.wantState(id, verdict)
	}
	for _, id := range innocents {
		w.wantState(id, crawl.Running)
	}
}

func TestKillsFromOutsideCostNoCrawlAnything(t *testing.T) {
	long.AndWithRace(t)
	for name, storm := range map[string]struct {
		kills   int
		gap     time.Duration
		victims string
	}{
		"a holder, as soon as it has saved": {12, time.Second, "holder"},
		"a holder, for ten minutes":         {100, 6 * time.Second, "holder"},
		"at random, for ten minutes":        {100, 6 * time.Second, "any"},
		"every worker at once":              {12, 3 * time.Second, "all"},
		"every worker, for ten minutes":     {100, 6 * time.Second, "all"},
	} {
		for _, workers := range []int{1, 3} {
			t.Run(fmt.Sprint(name, " on ", workers), func(t *testing.T) {
				t.Parallel()
				simulate(t, options{maxRunning: 100}, func(c *cluster) {
					w := newWard(c, workers)
					crawls := w.admit(brisk, 6)
					if storm.gap > time.Second { // or they could never save a page, and would look deadly
						crawls = append(crawls, w.admit(sluggish, 6)...)
					}
					w.storm(storm.kills, storm.gap, storm.victims, crawls[0])
					time.Sleep(time.Minute)
					h := w.harmTo(crawls)
					c.Log(h)
					if h.deaths < storm.kills || h.idled+h.tried > 0 {
						c.Error(h)
					}
					for _, id := range crawls {
						c.wantState(id, crawl.Running)
					}
				})
			})
		}
	}
}

func TestDeathOfItsWorkerEndsATrial(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		w := newWard(c, 1)
		id := w.admit(habit{killsAfter: time.Second}, 1)[0]
		for c.crawl(id).Head.Losses.GetTrialNs() == 0 {
			if w.harmTo(nil).deaths > 10 {
				c.Fatal("no trial")
			}
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(2 * processStart) // it is in its cell, and has not struck yet
		w.locked(func() {
			w.habits[id] = brisk
			w.kills[0]()
		})
		time.Sleep(5 * time.Second)
		if head := c.crawl(id).Head; head.Position.Saved == 0 || head.Losses.GetTrialNs() > 0 || head.Losses.GetPoints() >= 16 {
			c.Errorf("head %v", head)
		}
	})
}

func (w *ward) storm(kills int, gap time.Duration, victims, target string) {
	random := rand.New(rand.NewPCG(1, 2))
	for range kills {
		time.Sleep(gap)
		w.locked(func() {
			victim := map[string]int{"holder": w.holder[target], "any": random.IntN(len(w.kills))}[victims]
			for worker, kill := range w.kills {
				if worker == victim || victims == "all" {
					kill()
				}
			}
		})
	}
}
