package faulttest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const (
	// Crawls arrive, and a storm's faults begin, within this time.
	stormTime = 45 * second
	// finishWithin is how long the crawls may take once the faults are over.
	finishWithin = 10 * time.Minute
	// recovery is how long after a fault its effects may still be felt.
	recovery = 10 * second
)

func TestPromisesHoldThroughAStormOfFaults(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t), nil, (*run).anyStorm)
}

// Storms that leave most kinds of fault out reach states that a mix of all never would.
func (r *run) anyStorm(d *dice) {
	faults := stormFaults()
	menu := []fault{faults[0]}
	for range pick(d, 3, 8, 40) {
		menu = append(menu, pick(d, faults...))
	}
	r.storm(d, menu)
}

// On a real clock a busy machine may cause a 503, so the waits of lab/e2e ask again. Here nothing excuses one.
func TestNoCallIsRefusedWithoutAFault(t *testing.T) {
	t.Parallel()
	whenAllAreUp := func(r *run) {
		for _, u := range r.users {
			u.arrival += 5 * second
		}
	}
	forSeeds(t, seeds(t)/4, whenAllAreUp, func(r *run, _ *dice) {
		r.awaitCrawls()
		r.history.mu.Lock()
		defer r.history.mu.Unlock()
		for _, refusal := range r.history.refusals {
			r.breach("a call got 503 at %s", refusal)
		}
	})
}

// A breach of politeness shows only if a request is open, or resting, at the very
// moment when its host changes hands. Slow sites and timid crawls make that the rule.
func TestTimidCrawlsStayPoliteWhenLendersAndLeadersFail(t *testing.T) {
	t.Parallel()
	slowDown := func(r *run) {
		giant, crowded := r.web.sites[0], r.web.sites[3]
		giant.pages, giant.latency = 150, 3*second
		crowded.pages, crowded.hosts, crowded.latency = 30, 5, second
		for i, u := range r.users {
			if i > 0 {
				u.site = crowded
			}
			u.spec.Seeds, u.spec.Limits.MaxSlots = []string{u.site.url(0)}, nil
			u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 1000
		}
	}
	forSeeds(t, seeds(t)/4, slowDown, func(r *run, d *dice) {
		r.sleep(15 * second) // until the giant has spread
		r.storm(d, slices.DeleteFunc(stormFaults(), func(f fault) bool {
			return !strings.Contains(f.name, "cannot reach") && !strings.Contains(f.name, "lead") && !strings.Contains(f.name, "crashes")
		}))
	})
}

// A repacked copy is named a minute ahead. Only crawls that stay unsealed for longer
// see the floor pass it, and then have nothing but their logs to keep it alive.
func TestSlowCrawlsKeepTheirPagesThroughMinutesOfRepacking(t *testing.T) {
	t.Parallel()
	slowDown := func(r *run) {
		for _, s := range r.web.sites {
			s.pages, s.hosts, s.latency = 80, 5, 2*second
			if s.large >= 0 && len(s.children(s.large)) > 0 { // it is not HTML, so it must stay a leaf
				s.large = s.pages - 1
			}
		}
		// A crawl that waits makes no checkpoint, so its moves stay in the log's tail.
		r.web.sites[0].hosts, r.web.sites[0].retryAfter = 1, 100*second
		for _, u := range r.users {
			u.spec.Seeds, u.spec.Scope.MaxDepth, u.spec.Limits.MaxSlots = []string{u.site.url(0)}, new(u.site.pages), new(1)
		}
	}
	forSeeds(t, seeds(t)/4, slowDown, func(r *run, d *dice) {
		r.upkeep.SealBytes, r.upkeep.SealAge = 1<<30, pick(d, 2*time.Minute, time.Hour)
		r.during("the coordinators restart with that policy", func() { r.crash(d, r.coordinators...) })
		r.sleep(80 * second)
		r.storm(d, stormFaults())
	})
}

func (r *run) storm(d *dice, menu []fault) {
	var storm sync.WaitGroup
	for range pick(d, 5, 12, 25) {
		f, at, own := pick(d, menu...), d.between(0, stormTime), d.split()
		storm.Go(func() {
			r.sleep(at)
			r.during(f.name, func() { f.strike(r.cluster, own) })
		})
	}
	storm.Wait()
	r.awaitCrawls()
}

// maxCalls is the most that a node may ask of the coordinators, or of the store,
// in any second.
const maxCalls = 120

func TestOutageEvictsNobodyAndEndsWithoutAStorm(t *testing.T) {
	t.Parallel()
	forTroubles(t, outages(), func(r *run, d *dice, tr trouble) {
		r.sleep(d.between(3*second, 20*second))
		r.during(tr.name, func() { r.endure(pick(d, 4*second, 10*second, 30*second), tr.draw(r.cluster, d)) })
		r.awaitCrawls()

		r.history.mu.Lock()
		defer r.history.mu.Unlock()
		if len(r.history.expired) > 0 {
			r.breach("healthy workers lost their leases: %v", r.history.expired)
		}
		if strings.Contains(r.trace.String(), "taking the partitions") {
			r.breach("a healthy worker lost its partitions")
		}
		r.judgeCalls()
	})
}

func TestWorkerThatIsStoppedWhileTheLedgerStallsStillHandsOver(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	forSeeds(t, 2, nil, func(r *run, d *dice) {
		r.sleep(15 * second)
		r.during("the ledger stalls for longer than a lease", func() {
			var stall sync.WaitGroup
			defer stall.Wait()
			stall.Go(func() { r.endure(6*second, cutLedger(everyone)) })
			r.sleep(4 * second)
			for _, worker := range r.workers {
				r.process(worker).drain()
			}
			for _, worker := range r.workers {
				<-r.process(worker).done
				r.start(worker)
			}
		})
		r.awaitCrawls()
		if strings.Contains(r.trace.String(), "could not hand everything over") {
			r.breach("a worker threw away the pages that it had fetched")
		}
	})
}

// judgeCalls holds workers to maxCalls. A turn at a shared host costs calls to the gate,
// so each request that the sites saw in the same second excuses two that were answered,
// among all workers together.
func (r *run) judgeCalls() {
	excused := map[int]int{}
	for _, request := range r.web.requests() {
		excused[int(request.start/second)] += 2
	}
	for l, n := range r.history.calls {
		if l.service == "gate" {
			other := l
			other.service = "coordinators"
			n += r.history.calls[other]
			if excused[l.second] -= max(0, n-maxCalls); excused[l.second] >= 0 {
				continue
			}
		}
		if n > maxCalls && isWorker(l.node) {
			r.breach("%s made %d calls to the %s in second %d", l.node, n, l.service, l.second)
		}
	}
}

func TestCrawlsFinishWhileAGreyFailureLasts(t *testing.T) {
	t.Parallel()
	forTroubles(t, greyFailures(), func(r *run, d *dice, tr trouble) {
		r.sleep(d.between(0, 15*second))
		r.during(tr.name, func() {
			defer r.impose(tr.draw(r.cluster, d))()
			// New holders and a new leader have to find out for themselves.
			r.sleep(d.between(0, 20*second))
			pick(d, crashWorker, changeLeader, drainWorker)(r.cluster, d)
			r.awaitCrawls()
		})
	})
}

// No worker can be blamed then, and a new gate must hear from every one.
func TestCrawlsFinishWhileMostWorkersCannotReachTheLeader(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, nil, func(r *run, d *dice) {
		r.sleep(d.between(0, 15*second))
		r.during("most workers cannot reach the leader", func() {
			cut := func(from, to, _ string) bool {
				return isWorker(from) && from != r.workers[0] && to == r.coordinators[0]
			}
			defer r.impose(dropCalls(cut, true))()
			r.lead()
			r.sleep(second)
			r.lead(r.coordinators[0])
			r.awaitCrawls()
		})
	})
}

// Most seeds collect without grace, so the floor is never more than seconds behind a slow commit.
func TestCollectorSeldomOvertakesASlowLedger(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, nil, func(r *run, d *dice) {
		r.during("the ledger is slow", func() {
			defer r.impose(condition{ledger: func(_ string, f *ledgertest.Faults) { f.Delay = 400 * ms }})()
			r.awaitCrawls()
		})
		// All of a worker's crawls may be caught once, before it has learnt.
		tooOld := regexp.MustCompile(`commit rejected.*below the floor`)
		if n := len(tooOld.FindAllString(r.trace.String(), -1)); n > 2*len(r.users) {
			r.breach("%d commits were too old", n)
		}
	})
}

func TestGarbageIsCollectedAlthoughTheOtherCoordinatorsDoNotAnswerTheLeader(t *testing.T) {
	t.Parallel()
	forSeeds(t, seeds(t)/4, nil, func(r *run, _ *dice) {
		var asked atomic.Bool
		defer r.impose(dropCalls(func(_, _, method string) bool {
			collects := method == rpc.Ledger_Collect_FullMethodName
			asked.CompareAndSwap(false, collects)
			return collects
		}, true))()
		r.awaitCrawls()
		r.judgeGarbage()
		if !asked.Load() {
			r.breach("the leader asked no other coordinator")
		}
	})
}

// seeds returns how many storms to run. The other tests run a quarter as many seeds.
func seeds(t *testing.T) int {
	text := os.Getenv("FAIRSHARE_SEEDS")
	if text == "" && !long.Wanted() {
		return 4
	} else if text == "" {
		return 24
	}
	n, err := strconv.Atoi(text)
	if err != nil {
		t.Fatalf("FAIRSHARE_SEEDS: %v", err)
	}
	return n
}

func forTroubles(t *testing.T, troubles []trouble, test func(*run, *dice, trouble)) {
	n := seeds(t) / 4
	if long.Wanted() {
		n = max(n, len(troubles))
	}
	forSeeds(t, n, nil, func(r *run, d *dice) { test(r, d, troubles[r.seed%len(troubles)]) })
}

// forSeeds runs a scenario. Before any crawl is submitted, adjust may change the
// sites and the users, unless it is nil.
func forSeeds(t *testing.T, n int, adjust func(*run), scenario func(*run, *dice)) {
	forDividedSeeds(t, n, []division{wantedDivision()}, adjust, scenario)
}

// forWholeSeeds divides no crawl, whatever is wanted. It is for tests of what only a crawl with one holder does.
func forWholeSeeds(t *testing.T, n int, adjust func(*run), scenario func(*run, *dice)) {
	forDividedSeeds(t, n, []division{{}}, adjust, scenario)
}

// forDividedSeeds divides the crawls of each seed in the next of these ways.
func forDividedSeeds(t *testing.T, n int, ways []division, adjust func(*run), scenario func(*run, *dice)) {
	first, _ := strconv.Atoi(os.Getenv("FAIRSHARE_FIRST")) // zero, unless new seeds are wanted
	for seed := first; seed < first+n; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			r := &run{seed: seed, divide: ways[seed%len(ways)]}
			defer r.report(t)
			synctest.Test(t, func(t *testing.T) { r.play(t, adjust, scenario) })
			r.judgeHistory()
			r.judgeLog()
		})
	}
}

// A run is a cluster with its users.
type run struct {
	*cluster
	seed     int
	divide   division
	users    []*user
	finished chan struct{} // closed when every user is done

	troubledMu sync.Mutex
	troubled   []interval
}

func (r *run) play(t *testing.T, adjust func(*run), scenario func(*run, *dice)) {
	d := newDice(uint64(r.seed))
	ctx, stop := context.WithCancel(context.Background())
	r.cluster, r.finished = newCluster(ctx, t, d, r.divide), make(chan struct{})
	defer func() {
		stop()
		r.net.Close()
		r.tasks.Wait()
		time.Sleep(time.Minute) // for timers that were set in the last moment
	}()

	for i := range 7 {
		r.users = append(r.users, newUser(r.cluster, d, i))
	}
	if adjust != nil {
		adjust(r)
	}
	var users sync.WaitGroup
	for _, u := range r.users {
		users.Go(func() {
			r.sleep(u.arrival)
			u.run()
		})
	}
	r.tasks.Go(func() {
		users.Wait()
		close(r.finished)
	})
	if scenario(r, d.split()); r.hasFinished() {
		r.judge()
	}
}

// during runs a fault, and notes when it did.
func (r *run) during(name string, strike func()) {
	from := r.now()
	r.log.Info("FAULT " + name)
	strike()
	r.log.Info("MENDED " + name)
	r.troubledMu.Lock()
	defer r.troubledMu.Unlock()
	r.troubled = append(r.troubled, interval{from, r.now() + recovery})
}

func (r *run) calm(i interval) bool {
	return !slices.ContainsFunc(r.troubled, func(f interval) bool { return f.from <= i.to && i.from <= f.to })
}

func (r *run) hasFinished() bool {
	select {
	case <-r.finished:
		return true
	default:
		return false
	}
}

func (r *run) awaitCrawls() {
	select {
	case <-r.finished:
	case <-time.After(finishWithin):
		for _, u := range r.users {
			if !u.hasEnded() {
				got, err := try(r.cluster, u.status)
				r.breach("%s is stuck: %s, %+v, %+v, %v", got.ID, got.State, got.Progress, got.Standing, err)
			}
		}
		r.breach("the users are still waiting")
	}
}

func (r *run) judge() {
	r.t.Logf("finished at %v, with %d requests", r.now().Round(second), len(r.web.requests()))
	r.sleep(time.Minute) // whatever was on its way has landed, or been given up
	r.judgeGarbage()
	log := r.web.requests()
	for _, u := range r.users {
		u.judgeCrawl(log)
	}
	r.judgeIndexes()
	r.judgePoliteness(r.users, r.heads.chargeLostCrawls(r.users, log), r.calm)
	r.judgeLeaks(r.users)
	r.heads.judgeDelays(r.calm)
}

// report must be deferred: synctest panics if a goroutine is left behind.
func (r *run) report(t *testing.T) {
	if cause := recover(); cause != nil {
		r.breaches = append(r.breaches, fmt.Sprint(cause))
	}
	t.Logf("%d pages were fetched on borrowed slots", r.history.lent)
	if r.splits {
		t.Logf("splits have made %d parts", r.heads.births)
	}
	if len(r.breaches) == 0 {
		return
	}
	path := filepath.Join(t.ArtifactDir(), "trace.log")
	if err := os.WriteFile(path, []byte(r.trace.String()), 0o600); err != nil {
		t.Error(err)
	}
	t.Errorf("seed %d, %d breaches:\n%s\nThe order of goroutines varies, so run it several times:\n"+
		"FAIRSHARE_SEEDS=%d go test ./internal/faulttest -run '%s$' -count 20 -artifacts",
		r.seed, len(r.breaches), strings.Join(r.breaches[:min(len(r.breaches), 5)], "\n"), 4*(r.seed+1), t.Name())
}
