package upkeep

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// A toyGiant is a divided crawl whose spans all have one size, and the ledger that takes its files in order.
type toyGiant struct {
	spanBytes int64

	mu            sync.Mutex
	random        *rand.Rand
	spans, sealed int64
	ahead, most   int // jobs
	wasted        int // files that another job had made too
}

func (g *toyGiant) root() ledger.Root {
	g.mu.Lock()
	defer g.mu.Unlock()
	size := g.spans * g.spanBytes
	head := &wire.Head{
		Holder: "w", Divided: true, SealedBytes: g.sealed * g.spanBytes, SealedSpans: g.sealed,
		Position: &wire.Position{ArchiveBytes: size, EntryBytes: size / 44, Spans: g.spans},
	}
	return ledger.Root{Crawl: "c", State: crawl.Running, Record: &wire.CrawlRecord{}, Head: head}
}

func (g *toyGiant) locked(change func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	change()
}

// seal reads one span at a time, each in 10 to 50 ms. One job in a hundred fails.
func (g *toyGiant) seal(ctx context.Context, job *wire.Job) (failure string) {
	from, to := (job.From+g.spanBytes-1)/g.spanBytes, (job.To+g.spanBytes-1)/g.spanBytes
	var read time.Duration
	var fails bool
	g.locked(func() { read, fails = time.Duration(10+g.random.IntN(40))*time.Millisecond, g.random.IntN(100) == 0 })
	if archive.IsAhead(job) {
		g.locked(func() { g.ahead++; g.most = max(g.most, g.ahead) })
		defer g.locked(func() { g.ahead-- })
	}
	if wait.Sleep(ctx, time.Duration(to-from)*read); fails {
		return "failed"
	}
	for early := from < to; early && wait.Sleep(ctx, 100*time.Millisecond); {
		g.locked(func() {
			if early = from > g.sealed; from == g.sealed {
				g.sealed = to
			} else if !early {
				g.wasted++
			}
		})
	}
	return ""
}

func TestSealingKeepsUpWithAGiantOnAStoreThatServesOneReadAtATime(t *testing.T) {
	for name, load := range map[string]struct{ spansPerSecond, spanBytes int64 }{
		"175 MB a second": {190, 920_000}, "four small commits of each part in a second": {256, 20_000},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					g := &toyGiant{spanBytes: load.spanBytes, random: rand.New(rand.NewPCG(seed, 0))}
					j := newJobs(Config{Policy: DefaultPolicy(), Term: &ledger.Term{}, Log: slog.New(slog.DiscardHandler)})
					ctx, cancel := context.WithCancel(t.Context())
					var runners sync.WaitGroup
					for n := range int32(128) {
						runners.Go(func() {
							for failure := ""; ctx.Err() == nil; {
								job := j.take(ctx, &wire.WorkRequest{Lease: "w", Runner: n, Failure: failure})
								if failure = ""; job != nil {
									failure = g.seal(ctx, job)
								}
							}
						})
					}
					var most int64
					for range 30 * time.Minute / planInterval {
						time.Sleep(planInterval)
						g.locked(func() { g.spans += load.spansPerSecond / 2; most = max(most, g.spans-g.sealed) })
						j.review(time.Now(), []ledger.Root{g.root()})
					}
					cancel()
					runners.Wait()
					said := fmt.Sprintf("up to %d spans were unsealed and %d jobs ahead, and %d files were made twice", most, g.most, g.wasted)
					if t.Log(said); most >= 50_000 || g.most > maxJobsAhead || g.wasted > 0 {
						t.Fail()
					}
				})
			})
		}
	}
}

// The first entries are those of robots.txt and of failures, and are nearly as long as their records.
func TestLargeRecordsMakeFullFilesAfterSmallOnes(t *testing.T) {
	var c backlog
	policy := DefaultPolicy()
	for _, size := range []int64{2000, 3 * policy.SealBytes} {
		head := &wire.Head{Divided: true, Position: &wire.Position{ArchiveBytes: size, EntryBytes: 1000, Spans: 1 + size>>22}}
		c.observe(time.Now(), ledger.Root{Head: head})
	}
	if got := c.stretchBytes(policy); got != policy.SealBytes {
		t.Errorf("its files have %d bytes", got)
	}
}

func TestAfterOneFailureNoJobBeginsUntilThePauseIsOverAndOnlyItsStretchIsSealedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy := DefaultPolicy()
		j := newJobs(Config{Policy: policy, Term: &ledger.Term{}, Log: slog.New(slog.DiscardHandler)})
		// plan offers twelve new runners, and returns the runners that got jobs, by the numbers of their files.
		plan := func(sealed int64) map[int64]runner {
			time.Sleep(planInterval)
			head := &wire.Head{Holder: "w", Divided: true, SealedBytes: sealed * policy.SealBytes, Position: &wire.Position{ArchiveBytes: 4 * policy.SealBytes, Spans: 1000}}
			var waiters []*waiter
			for n := range int32(12) {
				waiters = append(waiters, &waiter{runner: runner{time.Now().String(), n}, job: make(chan *wire.Job, 1)})
			}
			j.idle = slices.Clone(waiters)
			j.review(time.Now(), []ledger.Root{{Crawl: "c", State: crawl.Running, Record: &wire.CrawlRecord{}, Head: head}})
			started := map[int64]runner{}
			for _, w := range waiters {
				if len(w.job) > 0 {
					started[(<-w.job).From/policy.SealBytes] = w.runner
				}
			}
			return started
		}
		want := func(when string, started map[int64]runner, files ...int64) {
			if got := slices.Sorted(maps.Keys(started)); !slices.Equal(got, files) {
				t.Fatalf("%s, jobs begin for the files %v, and not %v", when, got, files)
			}
		}
		first := plan(0)
		want("at first", first, 0, 1, 2, 3)
		j.endLocked(first[0], "stalled")
		want("in the pause", plan(0))
		time.Sleep(firstPause)
		second := plan(0)
		want("after the pause", second, 0)

		j.endLocked(first[2], "stalled")
		time.Sleep(longestPause)
		want("while no job has succeeded since", plan(0))
		j.endLocked(second[0], "")
		want("after a success", plan(1), 2)
	})
}
