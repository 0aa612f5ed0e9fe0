# Shares at a shared host

The promise of 90% was missed at shared hosts in two known ways: by [a crawl with a longer delay than its rivals](waiting-at-a-shared-host.md#unequal-delays), and at
[a nearly full host](fifty-thousand-pages-a-second.md#what-is-left). Both were worse than we knew. Both are much better now, and neither is gone: see the end.
Nothing here changes when a connection counts as free, only who gets it and whether it is used.

## Unequal delays
We had one bad seed. So we simulated 400 random mixes at one host: 2 to 8 crawls, weights of 1 to 10, 1 to 8 connections, delays of 20 ms to 2 s and latencies of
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
| the present one without [staggering](waiting-at-a-shared-host.md) | 14 | But the mix that staggering was built for loses 6% of the host's rate |

Charging the idle time to the waiting crawl's tag would need no accounts. We did not build it: beside a weight of 100, a weight of 1 would get 1% of a host of which it is owed 30%.

`lab run shared-host --seed 8113` had 74.2% of turns, and has 92.2%; the worst crawl is now one of the fifty at the other host. Seeds 1, 2, 3, 4 and 8213 give 89.8% to 95.3%, against a bar of 85%.
Run for 315 s without its faults, on a machine with a load of over 50, the crawl that had 72.0% of its share has 90.5%.

## A nearly full host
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

1. **The host's clock began again after a charter, and the tags did not.** A crawl that had shared a host for two minutes, and then had it alone, got *nothing* in the first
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

## What is left
- **Delays that do not fit together**: 79% at worst in the 400 mixes, and no order of turns can promise over 85%. Slow messages leave nobody ahead, so nobody gives way.
- **A handover that stays slow.** At 56 ms a host whose turns are 142 ms cannot carry what its crawls are owed, and in its busy spells a crawl that stays gets about 70%. Workers of
  under 40 slots keep none, so they have this beside slow giants. Putting such crawls first would keep their promise by making every short one wait, and we did not.
- In one of those eight runs, on f7b401c, two newcomers of 492 started after 7 and 15 s. The host idled for 0.6 s as each arrived, so they seem to have missed their first turn, which counts as had.
- Behind turns of a second, a short crawl can still wait long enough to get only a third of its turns.
- Neither `thousand` nor the design target was run for this page. We do not know how much of the 56 ms there was for slots.
