# 481. Polite crawls on full cores

This changes three rules of [78](78-cpu-as-slots.md): who is spared, what shows a shortage, and what does not.

## The problem
On cores that polite crawls had filled, [light ones stood still](bugs/4513-light-crawls-stand-still-on-full-cores.md). And at full size the workers' machines were paused by their hosts, which [looked like a shortage](bugs/5340-pauses-are-taken-for-a-shortage.md).

## The design
- **All crawls share the offer by weight.** Crawls of one connection are spared only with 3% of it. Each crawl may make a request every 10 s, if its weight would cover that without a shortage.
- **A worker says how many of its small crawls are behind,** which means that a response has waited 250 ms for its turn. The offer falls while over a tenth are. Giants and the worst tenant do not count, since they can fill any core.
- **A light tenant is spared.** That is one whose crawls, at their full shares, would take under a quarter of the heaviest tenant's CPU.
- **A crawl that is behind waits for its last response** before its next request, so the backlog cannot fill the memory.
- **Cores are short only after 4 s without idle time.** A worker that is starved alone, as under a quota, is found as before.
- **Workers that use under a tenth of their cores bear a wait of 50 ms, and spare their small crawls wholly.** Other programs cause that shortage.
- **A worker asks for its long lease by itself,** when it waits on full cores. That cannot wait for the 4 s: loans lapsed in `TestALateLoanAbortsNothingWhileWorkersAreStarved`.

## Runs
Eight workers shared one core. 500 crawls of the weights 1 to 20 each wanted a page of 100 KB a second, beside two giants. That is about twice the core. A small crawl arrived each second.
Each row is one run of 70 s on a shared machine. A share is a part of the slots that the site saw in use.

| | requests a second | crawls under 90% | the longest stop | the second slowest start |
|---|---|---|---|---|
| ecf4331f | 223 | 296 | 18 s | 2.7 s |
| this design | 216 | 0 | 13 s, at weights 1 and 2 | 0.2 s |

The steps between were run with a default total weight for each tenant, which the count of shares did not know of.

| each row adds to the last | requests a second | the longest stop | the second slowest start | in the trace |
|---|---|---|---|---|
| 59220bbf | 280 | 30 s | 2.3 s | |
| division by weight, and the 10 s | 291 and 256 | 19 and 20 s | 2.2 and 2.5 s | up to 450 crawls waited for memory, and 120 were being moved |
| crawls that are behind count, and wait | not kept | | | no wait for memory; the offer swung between 6% and 44% every 10 s |
| the offer rises and falls more gently | 255 | 14 s | 0.2 s | it settled between 15% and 22% |

`lab run overload` has many workers on one core, and giants that cause most of its load. These are single runs on four cores.

| | pages a second | start at p50; p99 | stretch at p99 |
|---|---|---|---|
| ecf4331f, beside some light tests | 252 | 15 ms; 1.6 s | 2.1 |
| this design with a gentle rise throughout, beside builds and tests | 206 | 93 ms; 4.6 s | 6.7 |
| this design, alone | 397 | 8 ms; 0.8 s | 1.1 |
| `--scale 2 --seed 2 --set duration=115s`: ecf4331f, alone | 356 | 1.27 s; 9.6 s | 11.5 |
| the same: this design, alone | 374 | 0.18 s; 10.3 s | 9.2 |

The first three rows had different neighbours, so they show no gain. In the second, the slots took 25 s to return after the shortage. So the rise is gentle only for 20 s after small crawls have been behind.

With CPU to spare, we paused all workers twice in a row for 0.3 to 0.9 s, which was a fifth of the time. At ecf4331f the giants' limit was `cpu` in 26% of the polls, and now in none.
The slots in use were the same, 473 and 474, so that pattern had cost none.

## What stays
- Beside 14 spinning programs on a crowded machine, 32 of 62 crawls still missed their shares, against 38 at ecf4331f, and the second slowest start took 2.7 s against 1.6 s. Each is one run, with different neighbours.
- In one run of `fairness`, the worst share in five minutes was 96.3%. Twelve crawls missed their bar for 30 s, in the half minute in which builds ran on the same cores. By the leader's account they had their slots, so we take it that those waited for the CPU.

## Wrong guesses
- **That a tenant is alone if no other has small crawls.** An independent check put 300 small crawls of large pages beside another tenant's two wide crawls of tiny pages. The offer fell for both, and the second kept 3% of its speed at worst. It now keeps over 90%.
- **That a tenant is light if it uses little CPU now.** Giants that had been cut then seemed light, got their full shares, and were cut again. They had 15 times their part.
- **That workers which use under a tenth of their cores would gain nothing by using less.** So we first withheld nothing there. But beside 14 spinning programs the kernel gave eight workers 6% of the core in all, and two giants choked them.
  The waits were 0.4 s, the median start took 3.7 and 3.8 s, and polite crawls stopped for 30 s. At ecf4331f those were 0.2 s and 2 s.
- **That the sparing of small crawls was the whole cause.** Without it the crawls still stopped in waves. The wait for the CPU stayed at 27 ms, which is one round of the kernel among eight processes, however far behind the workers were.
- **That crawls whose limit is `cpu` would show the shortage.** The brake sets that limit too, on a worker that is half idle.
