# 168. Starts and recoveries are slow when CPU is short

Status: partly mended
Still wrong: Starts can take 3 s after a burst of 30,000 crawls. If 200 workers share one core, the slowest take 10 s. If the coordinators share those cores, most take 20 s, and some crawls get nothing. A lost worker's crawls stand still for up to 12 s if it had been slow, although `lease_ttl_ms` says 3 s.

**Found by** the project's own measurements, before format 9. The lease and `lab run overload` were measured again.

**Showed as** those figures, in `BenchmarkManyCrawls` and `lab run overload` ([entry 78](../78-cpu-as-slots.md)). A starved worker that was frozen kept its crawls for nearly 9 s.

**Cause.** Crawls are admitted by slots and memory, so none is queued for lack of CPU. A slow worker gets a longer lease, or it would lose that again and again.

**Fix.** Starved workers no longer add to their own load, and a start takes them one call less ([entry 306](../306-slow-is-not-gone.md)). That shortens starts, but not to 2 s. Two more were tried, and neither was kept. The burst of 30,000 was not looked into.
- [Queueing new crawls while every worker is starved](../experiments/168-queue-while-starved.patch) leaves them behind giants that never end. On the busy core of [714](714-shares-at-scale.md), the median start took 81 s, and not 0.3 s. The giants would have to give up their places.
- With the ordinary lease, a starved worker's crawls move in time. But a quarter of its requests are then aborted while its calls are late, in `TestALateLoanAbortsNothingWhileWorkersAreStarved`, which costs more CPU still.

Polite crawls are now slowed too ([entry 481](../481-polite-crawls-on-full-cores.md)). Where their pages fill the cores, the second slowest of 70 starts fell from 2.7 s to 0.2 s. Where the workers' own upkeep fills them, only the median fell.

**Test.** The two of `internal/faulttest/shortage_test.go` are expected to fail. They run in simulated time. In one a crawl stands still for 8.8 s, and in the other a crawl is admitted and gets nothing for 20 s.
