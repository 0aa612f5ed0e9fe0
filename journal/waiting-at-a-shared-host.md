# Two waits at shared hosts that were ours

## The crawl that got 86% of its turns
`lab run shared-host` always had one crawl at 86 to 88%, and we took it for one of the fifty. The record says otherwise: each of those made 18 to 21
requests for each unit of weight, against a mean of 19. It was `mixed-6`, at the second host, with three connections and a delay of 761 ms. The boldest crawl there
allows three connections and 282 ms, and the site answers in 21 ms. So `mixed-6` is ready every 782 ms, but made a request on each connection every 909,
which is 3 × 303. The host's connections had begun together and stayed in step, so they came free all at once, and only every 303 ms.

Where the users' limits differ, the gate now begins turns at least delay ÷ connections apart. That idles a connection once, and then no more.
The alternative, not built, is to keep a connection idle until a crawl that is behind is ready; here that would cost the host about a fifth of its requests.

| | in step | staggered |
|---|---|---|
| simulated: the part of its own limit that such a crawl reaches | 85.8% | 95.9% |
| and the host, of its limit | 99.6% | 99.4% |
| `lab run shared-host`, one run each on a busy machine: requests of `mixed-6`, which also loses its holder for 3 s | 253 | 275 |
| the worst crawl | 86.0% | 90.7%: 27 requests where it could have made 29, with its holder killed |

    go test ./internal/gate -run LongerRest -v

**With `--seed 2` that workload fails**, before and after, at 42 and 44%. Most of that is the audit's mistake. One crawl there has the most connections and another the
shortest delay, so the host carries more than any one crawl's demand, and the audit scales everybody's due up with it. A crawl that made all 48 requests that its own
delay allows is said to have got 56%. The audit [has since been mended](checked-last.md), and gives a run with that seed 88.6%. Some of it is real: the worst crawl, with a delay of 115 ms, reaches only 80% of its own limit, since
each time it is ready it waits for a connection.

## A stretch of 26
In `thousand`, 193 crawls want the most popular host within 340 s. Each needs seven requests of 72 ms with a rest of 100 ms, so the host is 68% busy. We had guessed
that the stretch of 26 was the queue for it. It is not. Dividing each host of that plan by weight, with no overhead, gives a p99 of 2.6 over the crawls that
meet another. The same arrivals on 20 real workers gave 2.4.

But a turn was one request, and [each turn costs a round trip](gate-loans-and-tickets.md#when-to-give-a-ticket) to the gate. In that calculation, 25 ms more for each request gives 10,
50 ms gives 18, and 75 ms gives 30: by then the host is full. The machine of that run was 87% busy and its slowest API calls took 300 ms, so such
round trips are likely, and it also lost a rack. Its record is gone, so that is an inference.

Turns already grew when waiting for a slot idled the host. Now the agent measures its round trip, and they grow for that as well: to twenty times both, and at most 1 s.
For a thousand such crawls, on simulated time:

| a message takes up to | finished after, p50 and p99: before | now | start p99: before | now |
|---|---|---|---|---|
| 1 ms | 2.3 s, 15 s | the same | 0.29 s | the same |
| 25 ms | 3.6 s, 41 s | 2.7 s, 24 s | 0.38 s | 0.73 s |
| 50 ms | 16 s, 198 s | 3.4 s, 56 s | 0.58 s | 1.2 s |

    go test ./internal/gate -run Swamp -v

The price is that a newcomer waits for a longer turn to end, but only where messages are slow. `thousand` was not run again for this page.

## Unequal delays
The [last check](checked-last.md) ran `shared-host --seed 8113`, and it **failed**. At a host with two connections, a crawl of weight 3 with a delay of 67 ms made
1,218 requests in 80 s, which is 74% of its due, and one of weight 2 with 22 ms made 1,598. The gate never left a connection idle, so the bolder crawl took it
just before the other was ready. It is [now kept](shares-at-a-shared-host.md) for the crawl that is behind, as the slicer does with slots.
