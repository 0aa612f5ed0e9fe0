package faulttest

// These tests divide every crawl, whatever FAIRSHARE_PARTS says. The judges are those of all other crawls.

import (
	"cmp"
	"context"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server"
	"github.com/harborlight/fairshare/internal/coordinator/server/crawls"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// A division says how all crawls of a run are divided.
type division struct {
	parts  int  // with which each begins, or zero
	splits bool // partitions are told to split now and then
}

func wantedDivision() division {
	parts, _ := strconv.Atoi(os.Getenv("FAIRSHARE_PARTS"))
	return division{parts, os.Getenv("FAIRSHARE_SPLITS") == "1"}
}

func someParts() []division { return []division{{parts: 3}, {parts: 2}, {parts: 5}, {parts: 1}} }

// someWays also has crawls that begin whole, and are split.
func someWays() []division {
	return []division{{splits: true}, {parts: 3}, {parts: 2, splits: true}, {parts: 5}, {splits: true}, {parts: 1}, {parts: 2}}
}

// hideAssignments keeps workers from hearing of a partition.
func (c *cluster) hideAssignments(reply *wire.WatchReply) {
	for _, cond := range c.weather.current() {
		n := len(reply.Changed)
		if reply.Changed = slices.DeleteFunc(reply.Changed, func(a *wire.Assignment) bool { return a.Crawl == string(cond.hides) }); len(reply.Changed) < n {
			c.sleep(200 * ms) // or the worker would ask again at once
		}
	}
}

// orderSplits adds to the leader's answer, since no holder is ever hot on a simulated clock.
func (c *cluster) orderSplits(usage *wire.Usage, grants *wire.Grants) {
	for _, d := range usage.Demands {
		if c.splits && d.Divisible && wire.PartitionID(d.Crawl).Number() < 5 && c.dice.chance(0.05) {
			grants.Moves = append(grants.Moves, &wire.Move{Crawl: d.Crawl, Split: true})
		}
	}
}

func TestPromisesHoldForDividedCrawlsThroughAStorm(t *testing.T) {
	t.Parallel()
	forDividedSeeds(t, seeds(t)/4, someWays(), nil, (*run).anyStorm)
}

func TestDividedCrawlsLoseNothingShownWhenDisksFailInAStorm(t *testing.T) {
	t.Parallel()
	forDividedSeeds(t, seeds(t)/8, someWays(), onlyWatch, (*run).failDisksInAStorm)
}

// holders returns the workers that hold a crawl's root, or those that hold its parts.
func (h *heads) holders(crawl string, ofParts bool) (workers []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, head := range h.latest {
		if worker, _, held := strings.Cut(head.Holder, "."); held && head.PartitionID().Crawl() == crawl && wire.PartitionID(id).IsPart() == ofParts {
			workers = append(workers, worker)
		}
	}
	slices.Sort(workers)
	return workers
}

// Each crawl has a max_pages that it reaches, and its user keeps moving that.
func TestMaxPagesIsExactAmidKillsOfPartsRootsAndLeadersAndARestore(t *testing.T) {
	t.Parallel()
	limitAll := func(r *run) {
		for _, u := range r.users {
			limit := func() int64 { return int64(u.site.pages/4 + r.dice.below(u.site.pages/2)) }
			u.arrival, u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots, u.plan = 0, new(limit()), nil, nil
			for range 3 {
				u.plan = append(u.plan, wish{r.dice.between(0, 12*second), func() { u.limit(limit()) }})
			}
			u.judgeMore = func(final api.Crawl, _, _ map[string]bool) {
				if final.Progress.Saved != *final.Limits.MaxPages {
					r.breach("%s has saved %d pages of %d", u.id, final.Progress.Saved, *final.Limits.MaxPages)
				}
			}
		}
	}
	forDividedSeeds(t, seeds(t)/4, someWays(), limitAll, func(r *run, d *dice) {
		kill := func(ofParts bool) func(*cluster, *dice) {
			return func(c *cluster, d *dice) {
				if workers := c.heads.holders(r.users[0].crawlID(), ofParts); len(workers) > 0 {
					c.crash(d, pick(d, workers...))
				}
			}
		}
		killLeader := func(c *cluster, d *dice) { c.crash(d, c.leading()...) }
		own := d.split()
		r.beside(func() {
			r.storm(d, []fault{{"a part's holder crashes", kill(true)}, {"the root's holder crashes", kill(false)}, {"the leader crashes", killLeader}})
		}, func() {
			r.during("the coordinators return on other disks", func() { r.swapDisks(own, r.coordinators) })
		})
	})
}

func TestADividedCrawlIsCancelledPromptlyJustAfterTheStoreHasFailed(t *testing.T) {
	t.Parallel()
	forDividedSeeds(t, 2, someParts(), oneSlowGiant, func(r *run, _ *dice) {
		r.sleep(15 * second)
		r.during("the store is away", func() {
			defer r.impose(failStore(everyone))()
			u, asked := r.users[0], r.now()
			u.locked(func() { u.cancelled = true })
			got, err := insist(r.cluster, func(ctx context.Context, b *server.Server) (api.Crawl, error) {
				return b.Crawls.CancelCrawl(ctx, u.caller(), u.id)
			})
			if took := r.now() - asked; got.State != crawl.Cancelled || took > 2*second {
				r.breach("after %v it is %s: %v", took, got.State, err)
			}
		})
		r.awaitCrawls()
	})
}

func TestThePartsKeepAndUseAMaxSlotsThatIsSetLater(t *testing.T) {
	t.Parallel()
	forDividedSeeds(t, 2, []division{{parts: 3}, {parts: 5}}, oneSlowGiant, func(r *run, d *dice) {
		u := r.users[0]
		r.sleep(15 * second)
		for _, limit := range []int{7, 1, 2} {
			u.patch(func(s *crawl.Spec) { s.Limits.MaxSlots = &limit })
			from := r.now() + 3*second // Requests that are open may end.
			r.sleep(18 * second)
			calmUntil := r.now()
			r.during("a holder crashes", func() {
				r.crash(d, pick(d, r.heads.holders(u.crawlID(), limit == 1)...))
				r.sleep(15 * second)
			})
			var busy time.Duration
			requests := slices.DeleteFunc(r.web.requests(), func(q request) bool { return q.start < from || !q.answered })
			for _, q := range requests {
				busy += max(min(q.end, calmUntil)-q.start, 0)
				if open := len(slices.DeleteFunc(slices.Clone(requests), func(o request) bool { return o.start > q.start || o.end <= q.start })); open > limit {
					r.breach("%d requests of %d were open at %v", open, limit, q.start)
				}
			}
			used := float64(busy) / float64(calmUntil-from)
			if t.Logf("%.2f of %d slots were in use", used, limit); used < float64(limit)/2 {
				r.breach("only %.2f of %d slots were in use", used, limit)
			}
		}
		u.patch(func(s *crawl.Spec) { s.Limits.MaxSlots = nil })
		r.awaitCrawls()
	})
}

// oneSlowGiant leaves one crawl, which has work in every part for a minute.
func oneSlowGiant(r *run) {
	u := r.users[0]
	r.users, u.plan, u.arrival, u.spec.Limits = r.users[:1], nil, 5*second, crawl.DefaultSpec().Limits
	u.site.pages, u.site.hosts, u.site.latency, u.site.retryAfter = 1500, 24, 500*ms, second
}

func (u *user) saved() int64 {
	return must(insist(u.c, u.status)).Progress.Saved
}

func TestLosingAPartStopsOnlyThatPart(t *testing.T) {
	t.Parallel()
	forDividedSeeds(t, 1, []division{{parts: 4}}, oneSlowGiant, func(r *run, _ *dice) {
		u := r.users[0]
		r.sleep(25 * second)
		root := r.heads.holders(u.crawlID(), false)[0]
		victim := slices.DeleteFunc(r.heads.holders(u.crawlID(), true), only(root))[0]
		r.during("a part's holder is cut off, and keeps its lease", func() {
			defer r.impose(dropCalls(func(from, _, method string) bool {
				return from == victim && (method == rpc.Lender_Adopt_FullMethodName || method == rpc.Ledger_Commit_FullMethodName)
			}, true))()
			for range 3 {
				before := u.saved()
				if r.sleep(2 * second); u.saved() == before {
					r.breach("the crawl stands still at %d pages", before)
				}
			}
		})
		r.awaitCrawls()
	})
}

func TestASuspendedDividedCrawlShowsAllThatItsPartsHaveCommitted(t *testing.T) {
	t.Parallel()
	forDividedSeeds(t, 1, []division{{parts: 4}}, oneSlowGiant, func(r *run, _ *dice) {
		u := r.users[0]
		r.sleep(25 * second)
		u.change("suspend", (*crawls.Service).SuspendCrawl)
		r.sleep(4 * second)
		var committed int64
		r.heads.mu.Lock()
		for _, head := range r.heads.latest {
			if head.PartitionID().IsPart() {
				committed += head.Position.Saved
			}
		}
		r.heads.mu.Unlock()
		partitions := must(insist(r.cluster, func(ctx context.Context, b *server.Server) ([]api.Partition, error) {
			return b.Crawls.Partitions(ctx, u.caller(), u.id)
		}))
		held := len(r.heads.holders(u.id, true)) + len(r.heads.holders(u.id, false))
		if shown := u.saved(); shown != committed || shown == 0 || held > 0 || len(partitions) != 5 {
			r.breach("it shows %d of %d pages, and %d of its %d partitions are held", shown, committed, held, len(partitions))
		}
		r.sleep(5 * second)
		r.heads.mu.Lock()
		for id, head := range r.heads.latest {
			if at := head.Position; head.SettledSequence != at.Sequence || head.SealedBytes != at.ArchiveBytes {
				r.breach("%s keeps shared packs alive while it rests: %v", id, head)
			}
		}
		r.heads.mu.Unlock()
		u.change("resume", (*crawls.Service).ResumeCrawl)
		r.awaitCrawls()
	})
}

func TestACancelledDividedCrawlHasCountedTheLinksInItsMail(t *testing.T) {
	t.Parallel()
	countLinks := func(r *run) {
		oneSlowGiant(r)
		u := r.users[0]
		u.judgeMore = func(final api.Crawl, saved, _ map[string]bool) {
			if named := u.site.namedBy(saved); final.State != crawl.Cancelled || final.Progress.Discovered != named {
				r.breach("it is %s, and has discovered %d of %d URLs", final.State, final.Progress.Discovered, named)
			}
		}
	}
	forDividedSeeds(t, seeds(t)/4, someParts(), countLinks, func(r *run, d *dice) {
		r.sleep(d.between(12*second, 20*second))
		began := r.now()
		if r.users[0].cancel(); r.now()-began > 4*second {
			r.breach("the cancel took %v", r.now()-began)
		}
		r.awaitCrawls()
	})
}

func TestALostRootStopsTheCountsBrieflyAndTheCrawlEndsSoonAfterItsLastPage(t *testing.T) {
	t.Parallel()
	const within = 5 * second
	noDeadHosts := func(r *run) {
		oneSlowGiant(r)
		r.users[0].spec.Scope.Exclude, r.users[0].emptied = []string{"//dead"}, true // so the judge misses no URL; other tests do
	}
	forDividedSeeds(t, max(1, seeds(t)/12), someParts(), noDeadHosts, func(r *run, d *dice) {
		u := r.users[0]
		r.sleep(d.between(20*second, 25*second))
		root := r.heads.holders(u.crawlID(), false)[0]
		r.during("the root's holder dies", func() {
			r.process(root).kill()
			lost := r.now()
			r.sleep(second) // Its last commit may still land.
			for before := u.saved(); u.saved() == before && r.sleep(50*ms); {
			}
			if t.Logf("the counts stood for %v", r.now()-lost); r.now()-lost > within {
				r.breach("the counts stood for %v", r.now()-lost)
			}
			r.start(root)
		})
		for !must(insist(r.cluster, u.status)).State.Ended() && r.sleep(50*ms) {
		}
		log := r.web.requests()
		late := r.now() - slices.MaxFunc(log, func(a, b request) int { return cmp.Compare(a.end, b.end) }).end
		if t.Logf("it ended %v after its last page", late); late > within {
			r.breach("it ended %v after its last page", late)
		}
		r.awaitCrawls()
	})
}

// No worker hears that it should hold one of the parts, and the others soon have nothing to do. The judge wants a crawl without a limit's reason.
func TestAnOutageOfOnePartUsesUpNoneOfMaxSeconds(t *testing.T) {
	t.Parallel()
	limitTime := func(r *run) {
		oneSlowGiant(r)
		r.users[0].site.pages, r.users[0].spec.Limits.MaxSeconds = 300, new(int64(200))
		r.users[0].spec.Limits.HostPatienceS = 60
	}
	forDividedSeeds(t, 1, []division{{parts: 3}}, limitTime, func(r *run, _ *dice) {
		r.sleep(7 * second)
		r.during("a part has no holder", func() {
			defer r.impose(condition{hides: wire.PartID(r.users[0].crawlID(), 2)})()
			r.crash(r.dice, r.workers...)
			r.sleep(4 * time.Minute)
		})
		r.awaitCrawls()
	})
}

func TestACrawlThatMayNotBeSplitKeepsItsHolder(t *testing.T) {
	t.Parallel()
	limitSlots := func(r *run) {
		oneSlowGiant(r)
		r.users[0].site.pages, r.users[0].spec.Limits.MaxSlots = 600, new(3)
	}
	forDividedSeeds(t, 1, []division{{splits: true}}, limitSlots, func(r *run, _ *dice) {
		r.awaitCrawls()
		if n := strings.Count(r.trace.String(), "ending=RELEASE"); n > 0 {
			r.breach("it was handed over %d times", n)
		}
	})
}
