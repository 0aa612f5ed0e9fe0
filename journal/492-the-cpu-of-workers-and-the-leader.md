# 492. The CPU of more workers, of the leader and of a URL

Little was gained here. This entry says what was measured, on three cores of a crowded machine unless it says otherwise.

## Does a page cost more on more workers?
One run had found 0.9, 1.6 and 2.3 ms on 1, 4 and 12 workers. **For one and the same job we could not repeat that.** These are single runs, of the workers' CPU for a saved page.

    lab run divided --set cluster.workers=N

| | 1 worker | 12 workers |
|---|---|---|
| `divided`, all 142,005 pages | 0.72 ms | 0.83 ms |
| `cross-linked`, all 70,605 pages | about 0.5 ms, from 30 s of it | 0.49 ms |

The difference in `divided` is in lending, and in dialling. A count over a fixed time is likely to mislead, since a host's robots.txt comes before its pages, and a larger cluster begins more hosts at once.
Our twelve workers shared three cores, so they never paid for waking an idle one. That is not tested.

Each part also has costs that do not follow its pages. With 64 parts at only 200 pages a second, reading the list took 26% of the workers' CPU, and reviewing the windows 19%. That review is 0.7% of a core for each part, and we left it.

A seed's page was searched once for each word of privacy, which took 8% of a national crawl's workers. It is now searched once in all. We did not time that change by itself.

## The leader
A profile of 15 s of `real-target` at full size, at 59220bbf and 55,000 pages a second, has 2.1 cores. The aim is 1.2.

| | |
|---|---|
| workers' calls: their handlers; writing; reading | 20%; 9%; 6% |
| etcd: applying and compacting; its log | 13%; 3% |
| Go's scheduler, waking and parking | 11% |
| the API | 9% |
| the gate | 8% |
| the ledger's mirror | 5% |

The handlers include 3% for a search through the index's idle runners, which are now in a map. With [the gate's gain](490-the-gate-waits-for-memory.md) that should save 5%. We have not measured that.
**What stands in the way is the number of messages.** Each costs a system call, a frame and a waking on either way, and system calls alone are 14%. The aim needs fewer reports, polls and commits, which is a change of the protocol.

**Status calls.** One run of `thousand` on one machine had 3 s at p99. With 150 workers and a lost rack we saw 89 ms at p99, and 277 ms at most. So we have not repeated that, and do not know its cause.

## A URL
    lab/cost/compare --bin OLD --bin NEW --runs 3 fast

| µs for a URL, in turn | |
|---|---|
| the floor | 573, 575, 537 |
| ecf4331f | 1,800, 1,547, 1,787 |
| now, with the other changes of format 15 | 1,890, 1,525, 1,891 |

That is 2.7 to 3.5 times the floor, where the aim is 2, and **no better than before.** A pattern for icons' names, at 1.5%, is gone.
Of the worker's time, links and sketches take 31%, inflating 10%, connections 9%, deflating 9%, the SHA-1s 7%, and judging and queueing links 6%. Most of the connections' part is the price of [checking answers](310-a-check-of-connections.md): one carries 2.2 URLs, and one of the floor's 15.
