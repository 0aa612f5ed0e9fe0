# 12. Whose turn it is at a shared host

When several crawls want one host, they take turns by weight. This file tells how the first order of turns was chosen, and how it was patched each time that a crawl got too few: with staggered
connections, accounts of arrears, giving way, and kept slots. [Widening popular hosts](29-hosts-that-many-sites-embed.md) later removed the cause of most of that. The code and the tests named here are in f72ae09.

## The first decision
Each crawl has a tag: the host's time that it has had, rests included, divided by its weight. Tags are soft state,
so they start equal after each leader change, and how the first round is ordered matters. The part of their due that
the ten lightest of fifty crawls got in the minute after a leader change (`claim.rank`, 1 ms transit):

| ranked by the next turn's | no delay | 100 ms | 1 s (their due is 2 turns in all) |
|---|---|---|---|
| start | 112% | 101% | 525% |
| **middle** | 99% | 126% | 0% |
| end | 86% | 63% | 0% |

No rule wins every column, because a crawl cannot have a fraction of a turn. Ranking by the start gives everyone one
turn before the weights count, which is worst at ordinary delays. Ranking by the end shorted the light crawls in every
case. Over 4 to 20 minutes, with a worker and the leader killed, the crawl furthest from its weight was 2.8% off and
the host 96.7% to 98.8% busy (`TestFiftyCrawlsTakeTurnsByWeight`).

## A crawl that got 86% of its turns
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
delay allows is said to have got 56%. The audit has since been mended (`git show a22cef2:lab/reports/04-one-machine.md`), and gives a run with that seed 88.6%. Some of it is real: the worst crawl, with a delay of 115 ms, reaches only 80% of its own limit, since
each time it is ready it waits for a connection.

## A stretch of 26
In `thousand`, 193 crawls want the most popular host within 340 s. Each needs seven requests of 72 ms with a rest of 100 ms, so the host is 68% busy. We had guessed
that the stretch of 26 was the queue for it. It is not. Dividing each host of that plan by weight, with no overhead, gives a p99 of 2.6 over the crawls that
meet another. The same arrivals on 20 real workers gave 2.4.

But a turn was one request, and [each turn costs a round trip](11-politeness-across-crawls.md) to the gate. In that calculation, 25 ms more for each request gives 10,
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

The price is that a newcomer waits for a longer turn to end, but only where messages are slow. `thousand` was not run again for this fix.

## Unequal delays
The last check (`git show a22cef2:lab/reports/04-one-machine.md`) ran `shared-host --seed 8113`, and it **failed**. At a host with two connections, a crawl of weight 3 with a delay of 67 ms made
1,218 requests in 80 s, which is 74% of its due, and one of weight 2 with 22 ms made 1,598. The gate never left a connection idle, so the bolder crawl took it
just before the other was ready.

That was one bad seed. So we simulated 400 random mixes at one host: 2 to 8 crawls, weights of 1 to 10, 1 to 8 connections, delays of 20 ms to 2 s and latencies of
20 to 500 ms. **In 121 some crawl had under 90%.** A delay that is longer by 1 ms was enough: a crawl of weight 6 then took turn about with one of weight 2.

### 90% cannot always be had
Take one connection, and call a request with the host's rest one turn. A heavy crawl is ready every 1 + *e* turns, so it is owed 1 ÷ (1 + *e*) of the host, and a light,
bolder one the rest. That rest comes in gaps of *e*, which no turn fits. So each turn of the light crawl makes the heavy one 1 − *e* late. The best that both can
get is (1 + *e*) ÷ (1 + 2*e* − *e*²) of their shares, which is **85.4%** at *e* = 0.41. Only a shorter rest than anybody asked for would do better.

### Giving way
Where limits differ, the gate now works out each crawl's part of the host once a second, and keeps an account of the host's time against 93% of that. A crawl
that is ahead gives way to one that is in arrears, and the connection idles until that is ready, unless another comes free by then. So the idling is paid for
only by crawls that can afford it. In the case above the light crawl keeps its promise and the heavy one gets 84%, where it had 71%.

| part of the share, over 400 mixes | before | now | with messages of up to 5 ms: before | now |
|---|---|---|---|---|
| mixes with a crawl under 90% | 121 | **15** | 161 | **76** |
| the worst crawl: least, p5, median | 63%, 74%, 95% | 79%, 91%, 95% | 52%, 71%, 92% | 68%, 82%, 93% |
| the crawl with the shortest delay | 86%, 97%, 100% | 92%, 93%, 99% | 86%, 92%, 98% | 86%, 92%, 95% |
| all together | 90%, 97%, 99% | 85%, 92%, 98% | 88%, 91%, 97% | 79%, 89%, 95% |

    go test ./internal/gate -run xxx -bench Mixes

In the first two columns a message takes up to 0.5 ms. The host loses a point of its rate in the median, and five in one mix of twenty. These were tried on the way:

| | mixes under 90% | |
|---|---|---|
| the first version, which gave way only to crawls that were resting | 17 | One that is ready can be in arrears too, behind lower tags |
| the same with 95% for 93% | 21 | Less is left to pay with |
| the same, idling even if another connection is about to come free | 24 | |
| the present one, also guessing when open turns will end | 14 | Not worth its code |
| the present one without [staggering](12-turns-at-a-shared-host.md) | 14 | But the mix that staggering was built for loses 6% of the host's rate |

Charging the idle time to the waiting crawl's tag would need no accounts. We did not build it: beside a weight of 100, a weight of 1 would get 1% of a host of which it is owed 30%.

`lab run shared-host --seed 8113` had 74.2% of turns, and has 92.2%; the worst crawl is now one of the fifty at the other host. Seeds 1, 2, 3, 4 and 8213 give 89.8% to 95.3%, against a bar of 85%.
Run for 315 s without its faults, on a machine with a load of over 50, the crawl that had 72.0% of its share has 90.5%.

## A nearly full host
This was first seen [at the design target](18-scale.md#what-was-left-at-the-design-target).
`lab run popular-host` is new. It has the giants and steady crawls of `thousand` on 24 workers, and two hosts that short crawls want for 86% and 70% of their time.
Two light crawls stay at the second. That was enough to show it all.

| seed 1 | before | now | seed 2, now |
|---|---|---|---|
| from a response to the next request at the first host, whose rest is 100 ms: median, mean | 102, 168 ms | 102, 124 ms | |
| worst share in five minutes | **42.3%** | 96.3% | 96.2% |
| crawls unfinished at the end, of about 490 | **58** | 0 | 0 |
| stretch at shared hosts: p50, p99 | 12, unfinished | 3.5, 25 | 4.2, 46 |
| start p99 | 0.95 s | 0.98 s | 0.83 s |
| slots busy | 98.6% | 98.2% | |

### Where the time went
We had blamed the round trip to the gate. Here that is 2 ms. **The rest was waiting for a slot.** Beside giants whose requests take 16 s, a slot comes free four times a
second, and a ticket comes at 50 ms' notice. The slicer did keep a slot for an announced ticket, but only once the crawl had shown itself unpunctual six times, and
these crawls make seven requests. Now a worker of 40 slots or more keeps one while any crawl of its that is within its share is in line at a shared host. In the slicer's simulation
that takes such a host from 76% busy to 98%, and the worst share from 49% to 96%, for 0.6% of the slots.

The queue also fed itself. Turns grow where handovers are slow, but only to a crawl's part of 10 s. So a queue shortened them, which made more handovers. A crawl
that has had under a second of the host may now take all its URLs in one turn, if they fit in the turn that it would have without a queue.

### Why one crawl starved
We expected one cause, and found three. Each has a test that fails without its remedy.

1. **The host's clock began again after an exclusive grant, and the tags did not.** A crawl that had shared a host for two minutes, and then had it alone, got *nothing* in the first
   minute of the next rival. The clock now belongs to the host.
2. **Short crawls left without paying.** One gets its first turn at once, and is gone before its last is paid off. The next began level with those that had stayed, so they never
   caught up. It now goes on, after its first request, from where all would be under an exact division, but forgoes at most eight turns for that.
3. **A long turn was paid for at a crowd's pace.** In one run a crawl of weight 1 made five requests at a quiet moment, and waited 78 s for its sixth: 18% of its turns, much like
   the 10% of `thousand`. When the users' weight grows, what a crawl is ahead by now shrinks in proportion, down to one request.

In simulation, a crawl of weight 1 stays for twenty minutes among short ones. The figures are its worst share in five minutes, and how long the short ones took at p50 and p99:

| a handover takes | load | before | now | without 2 | without 3 | without the single turn |
|---|---|---|---|---|---|---|
| 1 ms | 86% | 48%; 4.9, 48 s | **94%**; 5.3, 48 s | 82% | 94% | 94% |
| 56 ms, of which 36 for a slot | 60% | 72%; 2.5, 24 s | **92%**; 3.4, 17 s | 83% | 81% | 94%; 3.4, 24 s |
| | 75% | 26%; 4.6, 136 s | 71%; 6.7, 41 s | 26% | 65% | 78%; 7.4, 149 s |
| | 86% | 26%; 79, 616 s | 67%; 27, 124 s | 18% | 53% | 70%; 95, 631 s |
| 56 ms, all for messages | 86% | 8%; 111, 720 s | 70%; 34, 143 s | 20% | 57% | 73%; 126, 732 s |

    go test ./internal/gate -run xxx -bench Rush

Starts are much as before. **The median short crawl pays**, with what it used to take from the others, and its first page comes later. The third remedy errs on the generous side:
the light crawls of `popular-host` got about 120% of their turns. Rounds of 20 s for 10, with turns twice as long, drained the queue less than the single turn does. Not charging a crawl for
its first 2 s of waiting for slots made no clear difference. Without the bound of eight turns, and with an earlier form of the third remedy, a short crawl had as little as 7% of its turns.

### Who sat in the kept slot
An independent run of `popular-host`, with seed 9118, still gave a crawl 64.8%, and the host idled for a quarter of the time. We guessed that a crawl in a long line stops counting as
prompt, and then that a later change to the slicer had done it. Both were wrong. A trace of each late request showed that it was prompt, and that no slot was free.
Only giants had to leave the kept slot, so polite crawls sat in it, for up to 2 s each time. The simulation had had none of those.

Now a polite crawl leaves it too, for as long as it can afford to wait, unless it is in its first minute. Four seeds, side by side on a busy machine:

| `lab run popular-host`, seeds 9118, 9218, 9318, 1 | f7b401c | now |
|---|---|---|
| worst share in five minutes, % | **78.5**, **83.6**, 96.3, 94.9 | 95.6, 95.0, 95.5, 95.7 |
| median share, % | 97.6 to 97.8 | 97.1 to 97.3 |
| stretch at shared hosts, p50 | 6.2, 8.0, 3.7, 4.4 | 2.2, 2.3, 1.7, 2.3 |
| the same, p99 | 33, 42, 24, 31 | 14, 15, 11, 16 |
| start p99, s | 0.92 to 1.05 | 0.71 to 0.87 |
| slots busy, % | 98.3 to 98.6 | 98.1 to 98.4 |

In simulation the worst share goes from 75% to between 93% and 95%, which keeps the promise and misses our aim of 95%: `go test ./internal/share -run LeaveTheSlot -v`.

## What was left
- **Delays that do not fit together**: 79% at worst in the 400 mixes, and no order of turns can promise over 85%. Slow messages leave nobody ahead, so nobody gives way.
- **A handover that stays slow.** At 56 ms a host whose turns are 142 ms cannot carry what its crawls are owed, and in its busy spells a crawl that stays gets about 70%. Workers of
  under 40 slots keep none, so they have this beside slow giants. Putting such crawls first would keep their promise by making every short one wait, and we did not.
- In one of those eight runs, on f7b401c, two newcomers of 492 started after 7 and 15 s. The host idled for 0.6 s as each arrived, so they seem to have missed their first turn, which counts as had.
- Behind turns of a second, a short crawl can still wait long enough to get only a third of its turns.
- Neither `thousand` nor the design target was run for this fix. We do not know how much of the 56 ms there was for slots.
