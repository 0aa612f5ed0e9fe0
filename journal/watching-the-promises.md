# Watching the promises without slowing a page

Operators want shares over time, start times and recoveries. Librarians want to see what an exclusion would remove. Neither
may cost a page or an idle worker anything. The alternatives below were weighed on paper, and only the chosen ones built.

## Who measures
| | |
|---|---|
| a `/metrics` on every worker | 1,000 more targets and open ports. And a worker cannot time a recovery, which begins on another |
| the leader | It forgets all when it is replaced, and the recovery of most interest is of the rack that held it |
| **every coordinator, from its mirror** | It sees each lease end and each commit anyway, and times both by one clock |

So pages saved, recoveries and "no count fell" are a few subtractions as a head changes. Only a first request is invisible
there. The holder mentions it once in its next report, and the leader repeats it in its standings for five seconds. That figure
begins at admission, so it leaves out the client's own wait and retries; the lab measures those from outside.

A crawl's history is 64 points, whose step doubles from 2 s to 32 s. A fixed step would show a young crawl nothing, or an old
one two minutes. Reading 10,000 crawls takes the monitor 1.2 ms (`go test ./internal/monitor -bench Read`).

With 10,000 very polite crawls running on 66 workers, on one busy machine, all of the observing took a coordinator 8 ms of
CPU a second. In Chromium the list appeared in 33 ms, a crawl in 44 ms, and the cluster's page in 62 ms (one visit each).

The alarm for a missed share is cautious: it judges only crawls that wanted more than their share at every reading for five
minutes. For the rest, the share is our own estimate of their demand.

## Previewing an exclusion
The plan was to ask the holder for a sample. But people suspend a trapped crawl first, and then it has no holder. Asking the
*last commit* serves both cases, takes no lock of a running crawl, and can be left to any worker. The URLs in the log are
counted exactly; of a spilled queue, 64 evenly spaced blocks are read. Over a folder store, 217,000 pending URLs took 27 ms.

**A wrong guess.** 17,000 URLs seemed a sample good to a percent. Then a pattern for 10 of 200 like hosts showed "about 910 of
84,144", where some 4,200 were to be expected. The queue is sorted by host, so a block is one draw, and the sample was 64. A
preview now gives Wilson's interval for that many draws. Later in that crawl it said 11,132 of 217,101, between 4,285 and 28,672;
twelve seconds after excluding, 11,810 had been removed. The interval is wide, but a trap is a large part of a queue.
