package faulttest

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire/rpc/rpctest"
)

// cpuWait is how long a worker waits for a CPU on a machine that can serve so many open requests.
func (r *run) cpuWait(bearable int) time.Duration {
	r.web.mu.Lock()
	defer r.web.mu.Unlock()
	open := 0
	for _, q := range r.web.log {
		if q.end == never {
			open++
		}
	}
	return time.Duration(max(0, open-bearable)) * 100 * ms / time.Duration(bearable)
}

// A giant with slow requests could fill four times the slots that the machine can serve.
// Were it to, the calls between workers would take so long that every loan lapsed.
func TestWorkersThatAreShortOfCPUGetSlowerAndWasteNothing(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	const bearable, latency = 32, 6 * second
	const from, judgedFrom, until, recovered = 50 * second, 65 * second, 110 * second, 125 * second
	oneGiant := func(r *run) {
		r.users = r.users[:1]
		u := r.users[0]
		u.site.pages, u.site.hosts, u.site.latency = 2200, 64, latency
		u.plan, u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots = nil, nil, nil
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 8, 0
	}
	forSeeds(t, 1, oneGiant, func(r *run, _ *dice) {
		wait := func() time.Duration {
			if now := r.now(); now < from || now > until {
				return 0
			}
			return r.cpuWait(bearable)
		}
		r.slots, r.memoryBytes = 4*bearable/len(r.workers), 64<<20
		r.nap = func(_ context.Context, d time.Duration) time.Duration {
			late := wait()
			r.sleep(d + late)
			return late
		}
		for _, node := range r.workers {
			r.process(node).kill()
			r.start(node)
		}
		r.during("the workers are short of CPU", func() {
			r.endure(recovered+latency, condition{call: func(from, to, _ string, f *rpctest.Fault) {
				if isWorker(from) && isWorker(to) {
					f.Delay += 6 * wait()
				}
			}})
		})
		r.awaitCrawls()

		count := func(fits func(request) bool) int {
			return len(slices.DeleteFunc(r.web.requests(), func(q request) bool { return !fits(q) }))
		}
		judged := func(q request) bool { return q.end > judgedFrom && q.end < until }
		answered, aborted := count(func(q request) bool { return judged(q) && q.answered }), count(func(q request) bool { return judged(q) && !q.answered })
		if possible := bearable * int((until-judgedFrom)/latency); answered < possible || aborted > answered/20 {
			r.breach("%d requests were answered and %d aborted, where the CPU allowed %d", answered, aborted, possible)
		}
		open := count(func(q request) bool { return q.start < recovered && q.end > recovered })
		if open < 3*bearable {
			r.breach("only %d requests are open %v after the shortage", open, recovered-until)
		}
	})
}

// Both giants must want more than their parts while they are judged. They take up to 50 s to find
// enough links, and the heavier needs enough pages to keep three quarters of all slots until the end.
func TestGiantsKeepTheirWeightsWhileWorkersAreShortOfCPU(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	const bearable, latency, judgedFrom, until = 32, 6 * second, 60 * second, 100 * second
	twoGiants := func(r *run) {
		r.users = r.users[:2]
		for i, u := range r.users {
			u.site, u.plan, u.arrival = r.web.sites[i], nil, 0
			u.site.pages, u.site.hosts, u.site.latency, u.site.crawlDelay, u.site.retryAfter = 700+800*i, 32, latency, 0, 0
			u.spec.Seeds, u.spec.Weight, u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots = []string{u.site.url(0)}, 1+2*i, nil, nil
			u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 8, 0
		}
	}
	forSeeds(t, 1, twoGiants, func(r *run, _ *dice) {
		r.slots, r.memoryBytes = 4*bearable/len(r.workers), 64<<20
		r.nap = func(_ context.Context, d time.Duration) (late time.Duration) {
			if r.now() < until {
				late = r.cpuWait(bearable)
			}
			r.sleep(d + late)
			return late
		}
		for _, node := range r.workers {
			r.process(node).kill()
			r.start(node)
		}
		r.during("the workers are short of CPU", func() { r.sleep(until + latency) })
		r.awaitCrawls()

		var heavy, all float64
		for _, q := range r.web.requests() {
			if q.start > judgedFrom && q.start < until {
				if all++; q.site == r.users[1].site {
					heavy++
				}
			}
		}
		if part := heavy / (0.75 * all); part < 0.9 {
			r.breach("the heavier giant had %.0f%% of its part of %.0f requests", 100*part, all)
		}
	})
}

// The calls between starved workers take longer than an ordinary loan lasts. Then the holder is lost
// with its loans open, and the run's own checks show that no host is given away meanwhile.
func TestALateLoanAbortsNothingWhileWorkersAreStarved(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	const latency, starved, late, punctual, lost = 6 * second, 50 * second, 60 * second, 74 * second, 84 * second
	oneGiant := func(r *run) {
		r.users = r.users[:1]
		u := r.users[0]
		u.site.pages, u.site.hosts, u.site.latency = 900, 64, latency
		u.plan, u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots = nil, nil, nil
		u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 1, 0
	}
	for name, lose := range map[string]func(r *run, node string){
		"restarted": func(r *run, node string) { r.process(node).kill(); r.start(node) },
		"cut off": func(r *run, node string) {
			r.endure(20*second, dropCalls(func(from, to, _ string) bool { return from == node || to == node }, true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			forSeeds(t, 1, oneGiant, func(r *run, d *dice) {
				r.upkeep.Grace = time.Minute // Otherwise the collector overtakes a pack that is reported late.
				r.during("the coordinators restart with that policy", func() { r.crash(d, r.coordinators...) })
				r.slots, r.memoryBytes = 64/len(r.workers), 64<<20
				r.nap = func(_ context.Context, d time.Duration) (wait time.Duration) {
					if now := r.now(); now > starved && now < lost {
						wait = 100 * ms
					}
					r.sleep(d + wait)
					return wait
				}
				for _, node := range r.workers {
					r.process(node).kill()
					r.start(node)
				}
				r.during("the workers are starved", func() {
					r.sleep(late - r.now())
					r.endure(punctual-late, condition{call: func(from, to, _ string, f *rpctest.Fault) {
						if isWorker(from) && isWorker(to) {
							f.Delay += 3 * second
						}
					}})
					r.sleep(lost - r.now())
					lose(r, r.holderOf(r.users[0]))
				})
				r.awaitCrawls()
				var open, aborted int
				for _, q := range r.web.requests() {
					if q.start < punctual && q.end > late && q.end < lost {
						if open++; !q.answered {
							aborted++
						}
					}
				}
				if open < 2*r.slots || aborted > 0 {
					r.breach("%d of %d requests were aborted while loans were late", aborted, open)
				}
			})
		})
	}
}
