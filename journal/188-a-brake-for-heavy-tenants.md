# 188. A brake for heavy tenants

## The problem
One tenant submits about 130 crawls of 45,000 hosts each to four workers of one core. Another tenant has eight polite crawls
(20 ms of latency, 100 ms of rest) and a crawl of 16 connections. An independent check found that the polite crawls kept 67% to 75% of their speed at 76ead242, and 90% at 059d430. They should keep 97%.

Profiles showed a saturated thread, half of it in Go's collector. A polite crawl wakes twice for each request, and can never make up for a late wake. To lose under 3%, it must wait under 1.8 ms each time.

## What was built
1. **Less memory.** A frontier's host had grown to about 560 bytes, and was still charged as 256. A response of 100 bytes held a buffer of 64 KiB while it waited for the CPU.
   Each seed allocated a buffer for links that it does not have, and each commit copied records that it then dropped.
2. **A brake** (`bulkhead.Brake`). The worker measures its own stalls. While they cost a light tenant's crawl over 2% of its speed, the worker paces the requests, ticks, commits and frontier jobs of the heavy tenants.
   The rule does not ask what the heavy tenant spends its CPU on. It stops tightening when the worker is idle for half of its time.
3. **A pulse** (`wait.Pulse`). A collector that uses an idle core gives it back for a ready descriptor, but not for a due timer (`pollWork` in Go's runtime). So the idle time that the brake made was of little use during a collection.
   A timer descriptor that fires every millisecond mends that, and its beats also measure the stalls. It runs only on a busy worker that has a light tenant.

## Numbers
Each figure is the part of its earlier speed that a crawl kept in seconds 20 to 40 of the load, counted in requests at the site. Counts of saved pages move in steps of 3 s, and so vary by 10% in such a window.
Each cluster had eight cores of its own, and each worker was pinned to one. Old and new ran alternately. A star marks a run in which the machine's host was short of CPU.

| design | polite crawls | 16 connections | the heavy tenant's requests a second | workers' CPU |
|---|---|---|---|---|
| 76ead242 | 85.3*, 79.8, 74.6, 81.2, 83.8, 81.5 | 87.2*, 85.1, 89.3, 91.1, 89.0, 91.6 | 2,500 to 3,200 | 95% |
| less memory alone | 90.8*, 93.2, 92.6 | 92.2*, 94.6, 96.1 | 1,600* to 2,800 | 89% |
| and the pulse, without the brake | 91.7*, 91.4, 91.4 | 94.8*, 95.3, 95.4 | 2,000* to 2,600 | 91% |
| **all three** | 96.4*, 98.4, 98.2, 98.4, 98.2, 98.6 | 97.4*, 97.9, 97.9, 98.9, 98.3, 98.5 | **530 to 660** | 60% |
| all three, not pinned | 95.6*, 97.5, 97.9 | 96.6*, 97.8, 97.9 | 590 to 670 | 60% |
| [one frontier job in line at a time](experiments/188-one-background-job-in-line.patch) | 93.1, 94.3, 97.9 | 92.3, 91.9, 90.9 | 1,900 to 2,100 | 60% |

The four cuts of memory were not timed apart. The pulse gains nothing on a saturated worker. Under the brake it took the polite crawls from 97.1% to 98.4%, in one run each on a shared machine.

## What it costs
- **The heavy tenant makes a fifth of its requests** in this load. It keeps over half of the CPU, but spends most of that on admitting seeds and on the collector.
  The patch above gives it three times as many, but the others then miss their 97%. Why was not traced. The heavy tenant then holds nearly all slots, so the brake may find no crawl whose demand is met, and let go.
- **A giant that saturates its workers beside the polite crawls** made 4,051, 4,231 and 4,850 requests a second, against 4,306, 4,416 and 4,917 without brake and pulse. That is 1% to 6% fewer.
  In one of nine runs the brake held it, to 2,832 against 76ead242's 3,985, although the polite crawls gained only a point. On a quiet host its other runs gave 4,051 to 4,850, and those of 76ead242 gave 3,985 to 5,277. Other changes since then are part of that gap.
- A tenant that is alone on a worker gets neither brake nor pulse.
- `lab run bench`, once each on four cores: 616 pages per CPU-second against 617, and starts of 175 ms at p99 against 228.
- `lab run hostile`, once each: a worst share of 95.4% against 95.5%. Its last hostile crawl ended after 172 s against 130, which was not traced.
- `lab run fairness` passes, with a worst share of 97.4% in five minutes.

## Wrong guesses
- The first measure of stalls was a nap of 25 ms, whose lateness counted as far as the process was busy. On a shared machine that took other processes' time for the worker's own, and cost a giant a quarter of its speed for nothing. The CPU time between two beats has no such error.
- An early return in `Links.Each` made a page of seen links allocate. The frontier now skips the call instead.

## Not tried
Placing heavy and light tenants on different workers would leave no CPU idle, but cannot help on one worker. A smaller `frontier.host` and a cheaper `reviewWindow` would give the heavy tenant more for its half.

## An independent check
All runs were on a crowded machine. No test had been replaced.
- Pages that cost over 30 ms each led to bugs [2070](bugs/2070-costly-pages-brake-a-tenants-other-crawls.md) and [2071](bugs/2071-commits-wait-behind-braked-requests.md), both mended.
  The brake still does little against such pages: the polite crawl made 7.9 requests a second against 7.6 without it, and the costly crawls lost about half of theirs.
- With 33 crawls of 45,000 hosts on one worker, polite crawls kept 97.8% and 98.6% after these fixes, and 97.8% and 98.0% before.
- An idle worker used 0.44% and 0.46% of a core, and one of 76ead242 used 0.38% and 0.43%. No pulse runs there.
- In `bench` at half scale the brake held nobody, and the worst share was 93.4% (one run).
- The length of `hostile` is not the brake's doing. Its last crawl is `broken`, which waits for its own retries. That ended after 187 s without the brake, and after 224 s with it, although the brake held nobody after second 32.
- **Not traced:** in one of three runs of `hostile` before these fixes, a neighbour got 41.7% of its share. It fell to a tenth of its speed in seconds 32 to 42, when the brake held nobody. Its worker had been saturated by hostile crawls.
  The other two runs gave 92.2% and 95.2%, three with the fixes gave 93.3% to 94.8%, and one without the brake gave 94.7%.
