# 30. One fair queue at a host, and a bound for each address

This file continues [12](12-turns-at-a-shared-host.md) and [29](29-hosts-that-many-sites-embed.md). The code is `fair.go` and `address.go` in `internal/gate`.

## Whose turn it is
At f72ae09 four mechanisms chose the next crawl at a shared host: a tag for each crawl, a second account of arrears where delays differ, staggering of connections, and a notice to all users each second.
Even so, in 15 of 400 simulated mixes of delays a crawl had under 90% of its share.

### Ninety percent of what
If a crawl's share is its part of a host that never idles, 90% cannot be had. Take one connection, a light crawl that is always ready, and a heavy one that is ready every 1 + *e* turns.
The heavy one is owed 1 ÷ (1 + *e*) of the turns and the light one *e* ÷ (1 + *e*). Each cycle of the heavy crawl takes at least 1 + *e* turns if the light one gets none in it, and at least 2 if it gets one.
If it gets one in a part *p* of the cycles, both have the same part of their shares at *p* = *e*, and that part is (1 + *e*) ÷ (1 + 2*e* − *e*²). At *e* = 0.41 it is **85.4%**, and any other order leaves one of them less.

What can be promised is a crawl's part of *the turns that the host does have*, so that the idling costs all alike. That is also the best that the worst-off crawl can get.

### One queue
Each crawl now has one number, its *usage*: the host's time that it has had, divided by its share. The share is its weight, or less if its own delay keeps it from using that. The next turn goes to the lowest
usage, and the connection is kept idle if that crawl is still resting. Arrears, staggering and the notices are gone. Newcomers still go first, but at most two in a row while another crawl waits.

| the worst crawl of a mix, over 400 mixes | f72ae09 | now | with messages of up to 5 ms: f72ae09 | now |
|---|---|---|---|---|
| of the host's turns: mixes under 90%; the least | 0; 90.7% | 0; **94.8%** | 12; 78.5% | **0; 94.6%** |
| of a host that never idles: mixes under 90%; the least | 15; 79% | 15; 83% | 76; 68% | 63; 74% |
| all crawls together, in the median mix | 98.4% | 97.7% | 95.0% | 94.9% |

    go test ./internal/gate -run xxx -bench 'Mixes|Rush'
    lab run shared-host --seed 8113 --set duration=330s --set 'faults=[]'

On real processes, on a busy machine, the worst of about 55 crawls had 98.4%, 96.9%, 99.1% and 98.7% of its turns with seeds 8113, 2, 3 and 5. Measured against a host that never idles, the worst five minutes were 90.7%, 82.2%, 91.8% and 93.9%.
The 82% is a crawl with a delay of 34 s, which has nine requests in a window.

**The price.** Without staggering, the one mix that it was built for uses 96% of its host, and not 99%. Among many short crawls, a newcomer starts after 0.39 s at p99, and not 0.29.
Where passing a host on takes 56 ms and short crawls overload it, one that stays gets 58 to 62% of its share, where it got 67 to 71%.

**Wrong guesses.** We thought that shares would make it needless to forgive a long turn from before a crowd came. A crawl then had 72% in one mix, so that rule stayed, as did a little extra weight for the lightest crawls.
And the 400 mixes missed a fault that the first real run showed. Two crawls with long delays had the host to themselves for a moment, and were charged its rest of 23 s, which a bolder crawl then cut to 59 ms.
They made one request in five minutes. What a crawl can be ahead by is now bounded.

## Addresses
Politeness was by host name only, so 100 sites on one address got over 90 requests a second between them. A simulation gave these figures for the bound (the spike `shared-hosts`†):

| connections for one address | no bound | 1 | 8 | **from 8, with feedback** |
|---|---|---|---|---|
| 200 sites on a weak server: its latency | ×45 | ×1 | ×1 | ×1.2 |
| a platform with 4% of all sites: stretch at p99 | 1.00 | 680 | 12 | 1.05 |

So an address has the same kind of width as a host. Four further choices followed.

**The first turn at a host only looks up its address.** Learning it from the first response would be free, but then a list of 200 sites would send 200 requests at once. The lookup costs a round trip to the gate, and for an address
that is not in use one more write to the ledger. Hosts named by `--connect-to` pay neither.

**An address costs nothing until it is crowded.** While its hosts together cannot exceed 8 connections, or it has only one, they keep their exclusive grants and make no calls. Beyond that, each turn needs a ticket.
Hosts wait for the address in an order that is fair to crawls, so a giant with 98 hosts there does not crowd out a crawl with two.

**Rests count, up to a second.** If only open requests counted, 8 of them would double the latency of a four-core server from the start, and we would never learn what is usual for it. The price is that a platform needs
about one connection for each crawl, and gets one more a second.

**Each site is compared with itself.** Sites on a platform differ severalfold in their latency, so a change in which of them are being crawled would look like a slowdown. Each gives at most one sample a second, and
429 or 503 halves the address only if several sites say so. Otherwise one site's outage would slow all its neighbours.

### What failed
| what we saw | why | now |
|---|---|---|
| A server with one core became 58 to 76 times as slow | Each site learned what is usual while we were already pressing the server, so the baseline crept up | A site's first answers are corrected by the server's present slowdown, and the baseline falls when the server turns out faster. That gives ×6.8, which is still bad: the first 8 connections already overload such a server |
| 3 of 2,000 storms of faults exceeded the bound | A new gate gave out 8 connections to an address that workers it had not yet heard from were using | Addresses are in the inventory, like hosts. That is the extra write, which we had wanted to avoid |
| A test on real processes saw 9 connections of 8 | A host counted as alone while eight others only rested | Rests count there too |
| A crawl with 100,000 dead hosts took 211 s on two cores, and 167 s of CPU | A host went to the back of the crawl's queue after its lookup, and its name had left the cache by its next turn | It goes first: at most 134 s, and 96 s of CPU |

After these, 4,000 storms with widened hosts and crowded addresses (6.7 million requests) and 6,000 of the older kinds showed no breach.

    FAIRSHARE_GATE_SEEDS=2000 go test ./internal/gate -run PolitenessHolds -timeout 1h
    lab run fragile-hosts

In `fragile-hosts`, through the deaths of a worker, the leader and then all nodes, 200 sites on a server that answers twenty requests a second made it **1.32 times** as slow, at 14.6 requests a second.
A platform that gets two new crawls a second held them up while it was cold, with a stretch of 1.8 at p99, since its bound grows by only one a second. Once warm it held up none.

### A later fix: new crawls go first at an address too
At [the design target](runs/design-target.md), new crawls waited up to 85 s for their first request. All the slowest were at addresses that dozens of crawls shared.
An address's line was ordered by usage after the turn, so a crawl of weight 1 came after every other had had as many turns as its weight. Hosts had a rule for newcomers, and addresses had none.

| 100 crawls of weight 10 at 8 connections, on simulated time | a new crawl of weight 1 starts after |
|---|---|
| ordered by usage after the turn | 140 s |
| the first turn is placed as the heaviest crawl's would be | 3 to 11 s, since crawls of equal weight tie, and it comes after all of those |
| **the first turn goes to the head of the line, and is paid for afterwards** | under 1.5 s |

A crawl or a tenant that still owes for earlier turns does not go first, and at most eight do so in a row, so a stream of new crawls cannot shut the others out.
That only shortens the start. The crawl's further turns come by its weight, as before.

### A later fix: sites that are down do not keep narrowing their address
In `lab run mixed-day --seed 17020`, three of nine sites on one address had an outage with 503. Each of their probes counted as news of an overloaded server, so the address went from 8 connections to 1,
and two healthy crawls there had 88% of their shares. The contract allows that, but nobody would call it right.

| whose 429 or 503 counts, on simulated time | six healthy crawls beside three sites that are down, of 250 requests | a server that takes two requests a second |
|---|---|---|
| any host's | 31 to 35 | is left with at most 2 connections |
| only that of a host which has answered well since its last | over 225 | **keeps all 8**, as most of its sites never get a good answer |
| **that, or any host's unless most are being served** | over 225 | at most 2 |

The beginning of an outage still halves the address once, since nothing yet tells it from an overload. A server that refuses beyond twenty a second now refuses up to 1.6% of our requests, where it was 0.7%.

## Bugs that were found later

### P1: shares under 90% at shared hosts, and for a giant whose holder is cut off

| how it showed | cause | fix | test |
|---|---|---|---|
| Where delays differ, crawls had 82% to 88% of their shares, though an order of turns exists that gives over 95% | The host was kept idle for any crawl that was the least bit behind, even if that could catch up later | Idling has a price: a whole idle turn needs the crawl to be two of its own turns behind. So the short waits are taken first | `TestAHostIdlesForACrawlOnlyWhenThatCannotCatchUpLater`: 87% became 96% |
| With messages of 5 ms, 16 of 400 simulated mixes left a crawl under 90% of its part of the turns, and one at 55% | Turns grow to hide slow messages, and held up crawls with longer delays | A ticket says when such a crawl will be ready, and its turn ends by then | `TestLongTurnsDoNotHoldUpACrawlWithALongerDelay` |
| A crawl that took turns but got no slot cost its neighbour a fifth of the host | It stayed away for only four times what it wasted | That doubles up to sixteen while it goes on | `TestNobodyKeepsAHostFromOthers`: 80% became 94% |
| A giant whose holder no other worker could reach had 7 of its 96 slots | Its loans lay idle, so its demand was doubted | The leader moves it after 4 s of that, at most once a minute | `TestAGiantLeavesAHolderThatItsBorrowersCannotReach` |
| With one worker of six cut off from the others, the giant that was booked there had 72% of its part | That worker still counted as capacity | If loans lie idle there while the same crawl's others work, it is left out for half as long as that has lasted, and at most 15 s | `TestGiantsShareTheLossOfAWorkerThatIsCutOffFromTheOthers`, and `TestAWorkerThatWasCutOffFromTheOthersIsSoonUsedAgain` |
| On workers of three slots, light crawls had 87% | They alone repaid a worker's overdraft, at a pace meant for the whole worker | The pace falls with their part of the worker | `TestLightCrawlsDoNotRepayAWholeWorkersOverdraft`: 87% became 92% |

Small workers were otherwise mended by [slots as a mean](31-slots-as-a-mean.md), as `TestTinyWorkersKeepThePromiseAndLetSlowPagesFinish` shows.

**Open at the time,** and [since mended or bounded](70-neighbours-at-a-host.md) at shared hosts. Some mixes of delays give about 80% (`TestEveryCrawlGetsItsShareWhateverTheDelays`), and [for one mix 85.4% is proved to be the best](30-turns-and-addresses.md#ninety-percent-of-what).
A nearly full host that takes 56 ms to pass on gives 67% (`TestCrawlThatStaysKeepsItsShareWhenPassingTheHostOnIsSlow`). First turns at a crowded address go before all weights, so a stream of new crawls left their tenant's heavy ones 25% of it, where they were due 77% (`TestOlderCrawlsKeepTheirShareOfAnAddressBesideAStreamOfNewOnes`). Fewer first turns would delay starts there.
Workers that are short of CPU limit giants whatever their weights, and [very far](#how-low-a-giant-falls-when-cpu-is-short) (`TestGiantsKeepTheirWeightsWhileWorkersAreShortOfCPU`). These four tests are expected to fail.

On real processes, checked independently, the worst share is now 90.9% on workers of three slots, 94.5% on four, and 94.2% in four mixes of delays.

**Cost.** Hosts whose crawls have different delays change hands more often. The gate's orders have a new field. A worker that was cut off is lent nothing for up to 15 s afterwards. A move cuts the giant's slow requests. A worker takes longer to repay an overdraft: in simulation the fullest of two slots averaged 1.04 N, where it averaged 1.03.

#### How low a giant falls when CPU is short
**A giant can fall to 8 visits, whatever it is owed, and a mild shortage is enough. The cause is [the brake](42-short-of-cpu.md#the-brake).** It has been [replaced](78-cpu-as-slots.md) since.

In [a run on Ceph](03-garbage-and-retention.md#on-ceph-with-more-load-than-the-cores-could-carry), the heaviest giant got 5.2% of its share in five minutes, and 1.4% in 30 s. It is owed about 620 slots, of which 8 are 1.3%.
That window ran from 135 s to 435 s, so it ended before the rack was lost. The run's record was not kept.

We ran the same load and seed once more, for nine minutes and without the fault, on the same seven cores. The build logged each reading of each brake, and ignored the brakes from 445 s on. We read the giants' `standing` every 2 s.
The audit failed on shares alone, for the four heaviest giants, and the same one was worst, with 16.3% in five minutes. These are the means of `slots_in_use`:

| the giant's weight | 10 | 12 | 17 | 18 | 35 | 50 | 70 | 99 | the cluster's pages a second | workers' mean wait for a CPU |
|---|---|---|---|---|---|---|---|---|---|---|
| 60 to 120 s, before sealing by age; no brake engaged | 63 | 76 | 106 | 113 | 218 | 316 | 440 | 612 | 2,040 | 10 ms |
| 140 to 440 s, braked | 111 | 233 | 175 | 179 | 129 | 140 | 119 | 106 | 1,330 | 27 ms |
| 450 to 535 s, with the brakes ignored | 66 | 79 | 111 | 116 | 226 | 311 | 419 | 626 | 2,000 | 27 ms |

- **The brake held them, and nothing else did.** It engaged on every giant's holder soon after sealing began, when the cores went from about 75% busy to 80% or 87%. In four readings of five, a giant had at least 90% of the visits that its brake allowed.
  Of 1,074 answers in those five minutes, 1,062 gave the limit `cpu`, 7 `share` and 5 `politeness`. None in the whole run gave `sealing`, `store` or `memory`.
- **It hardly lets go.** It engages at a mean wait of 100 ms over a few readings, but then aims at 25 ms, and lets go only below 6 ms. The six heaviest giants' holders braked for all of the five minutes.
  Most of the CPU went to the store and the coordinators, and the workers' mean wait was the same with the brakes as without.
- **Giants do not even get the same.** Each holder multiplies its own limit by its own readings, and nothing draws two holders' limits together. For one minute the giant of weight 10 had 14 slots, and that of weight 12 had 512. Three giants were at the floor of 8 at times.
- **In this shortage the brake did harm.** Without it every giant had its share again, and the cluster saved half as many pages again. Only 14 requests were aborted between the warm-up and the end. But that was a minute and a half of one run.

The brake is unchanged. Without it, [a worse shortage](42-short-of-cpu.md#before-and-after) leaves giants nothing at all, and [four changes to it](#four-attempts-to-mend-the-brake) failed.
`TestBrakeLetsGoOfWaitsThatItCannotShorten` shows that it does not let go, and is expected to fail.
`TestGiantsKeepTheirWeightsWhileWorkersAreShortOfCPU` shows that weights are ignored. All its workers wait equally long, so it does not show their limits drifting apart.

#### Four attempts to mend the brake
**None was kept. The best made a mild shortage much better, but did not mend it, and made a severe one worse.**

Each run had three cores, and three runs went side by side. Other load on the machine changed the cores' speed from run to run, and perhaps between the three, so single figures say little. The drain was cut to 3 s, so the audit could not judge whether crawls finish.

- **Mild** is [the load on Ceph](03-garbage-and-retention.md#on-ceph-with-more-load-than-the-cores-could-carry) with 24 workers, 6 giants, 750 steady crawls, `--seal-age=30s` and no fault. It is measured from 50 s to 110 s. The heaviest giant is owed about 500 slots. A star marks a run that was 7% smaller.
- **Severe** is `lab run overload` with `--scale` 1.5 to 1.8, measured from 50 s to 100 s.

| mild; one figure for each run | answers a second | the heaviest giant's slots |
|---|---|---|
| the brake as it is | 1,363, 652, 570, 577, 778\* | 171, 29, 63, 42, 91\* |
| the brake ignored | 1,420 | 441 |
| 1. Aim at 100 ms, where it engages | 1,330 | 298 |
| 2. Aim at 100 ms at first, and lower that towards 25 ms while the mean keeps passing 100 ms | 1,205 | 72 |
| 3. Count waits only after a wait or an exchange that was 1 s late | 1,476, 770 | 472, 9 |
| 4. Count waits only after a loan has lapsed, or a wait or an exchange took 2 s | 1,508, 1,411, 1,032, 985\*, 1,296\* | 488, 392, 15, 96\*, 286\* |

In the last two, waits counted in full for 45 s after such a sign, and then half as much every 15 s.

The first two also aborted more in the severe shortage, at a scale of 1.5: 212 requests a second with the first, and 49 and 83 with the second, against 16 and 23 beside them.
**Waits alone hardly tell the two shortages apart.** Under the present brake their mean was 32 ms in the mild one, and 32 and 37 ms at that scale. What differs is the harm: no mild run lost a lease, or aborted more than 0.3 requests a second.
The third and fourth went by that. But a mild shortage has a wait of about a second now and then, and after one the third was as bad as ever. So we compared only the fourth at length. The runs of a row were made at the same time:

| scale | answers a second: now | fourth | aborted a second: now | fourth | the worst giant's answers: now | fourth | leases lost in the run: now | fourth |
|---|---|---|---|---|---|---|---|---|
| 1.5 | 505 | 464 | 7 | 97 | 234 | 141 | 4 | 5 |
| 1.5 | 323 | 322, 288 | 4 | 5, 4 | 25 | 9, 8 | 6 | 19, 24 |
| 1.6 | 322, 324 | 323 | 2, 0 | 2 | 11, 16 | 8 | 2, 11 | 18 |
| 1.6 | 436 | 328, 331 | 20 | 2, 3 | 131 | 16, 16 | 6 | 18, 15 |
| 1.8 | 422 | 366, 365 | 13 | 2, 5 | 60 | 16, 8 | 1 | 9, 28 |
| 1.8 | 358, 309 | 352 | 2, 10 | 3 | 8, 0 | 8 | 16, 134 | 25 |

In the first, third and fourth rows the shortage lasted 150 s, and in the others 70 s.
The fourth attempt left no giant without an answer. But in five rows of six it lost more leases and gave the worst giant less, and a starved worker that loses its lease [can shorten a rest](42-short-of-cpu.md#what-is-not-solved).
We think that it engages too late, since each worker must first be harmed itself. We did not show that, and some of the difference may be noise.

**What we did not try.** None of the four heeds weights. That needs one limit for all holders, and so a new message. The leader might also tell the shortages apart better than a worker can, since it sees all leases.

#### The test of giants' weights was wrong, and has been replaced
`TestGiantsKeepTheirWeightsWhileWorkersAreShortOfCPU` gave as little as 76% with the fourth attempt, which has no cause to engage there. So we ran it with the brake disabled, and it still reported the bug.
It judged from 30 s to 70 s. But both giants take up to 50 s to find enough links, and without the brake the heavier could run out of its 700 pages before the end.

It now judges from 60 s to 100 s, and the heavier giant has 1,500 pages. The weights, the shortage, the seed and the limit of 90% are the same.

| runs in which the heavier giant had under 90% of its part | with the brake | with the brake disabled |
|---|---|---|
| the old test | 30 of 30 | 19 of 30, down to 59% |
| the new test | 96 of 100, down to 31% and most often about 67% | 0 of 30; it had 98% to 103% |

The verdict still depends on timing, so neither verdict fails CI. The test takes about 2 s, where it took 1.2 s.
The change was checked independently. With the brake disabled, the old test failed 38 of 56 runs and the new one none. The new one missed the bug in 24 of 411 runs, so one pass proves no mend.

### S6: slow patterns, or a stream of one-page crawls, took a host from other tenants

**Patterns** were matched while the crawl held the host's turn, so the host had no request for a minute. That had been mended. A visit pays for 2 ms of matching, and the rest is done
without the turn or the lock (`TestCostlyExclusionsAreMatchedOutsideLendAndStillHold`). The host had 408 requests, where another had 424.

**Newcomers** all went first, and left before they paid, so a heavier crawl made no request. The tenant's total weight had since come to bound that, but only at that weight:
with the default of 10, two one-page crawls of weight 1 at a time left a crawl of weight 10 with 59% of its share.
A tenant's first turns at a host now have a usage of their own, by the weight that it really has there. Beyond four turns ahead, its new crawls wait like the others.
A tenant's account at a host also outlasts its crawls while it is ahead. `TestOnePageCrawlsGainATenantNoTurns` shows the 59%.

Checked independently, that test fails without the usage for first turns. At a crowded address they have none yet, [which is still open](#p1-shares-under-90-at-shared-hosts-and-for-a-giant-whose-holder-is-cut-off).

**Cost.** A tenant that sends many new crawls to a contended host sees the later ones start by their weight, and not at once. The operator's crawls are bound only by the older rule, that two newcomers in a row may go first.

### e2e 1: a crawl could lose its place at a shared host just after it had read robots.txt

**How it showed.** `TestLongDownloadGivesWayToAnotherTenantAndIsSavedWhole` failed on busy cores. The rival had waited 30 s for a long download to be cut, had read robots.txt,
and then waited for the whole download again. With the 30 s shortened, that happened to 3 rivals of 200.

**The cause** was a race. A crawl wants no turn at a host while its pages wait for the rules. The visit ended as soon as the response was queued for the CPU,
so the gate could hear of a free connection and of no demand, a moment before the rules arrived. It then gave the host to the download, which was now safe for a minute.

**The fix.** A visit for robots.txt gives up its slot, and keeps its turn until the rules have been delivered, for 100 ms at most (`Pipeline.captureRules`). None of 200 rivals then lost its place there.
A crawl still loses it if it has no URL left for the host, as after a lone seed whose links are yet to be found.

**What shows it.** `TestVisitForARobotsFileWaitsBrieflyForItsRulesAndHoldsNoSlot`.

**The cost.** A worker that is short of CPU can keep a shared host idle for up to 100 ms after each robots.txt. The host's rest runs meanwhile.
An independent reading found no way to keep it for longer. The wait is not charged to the crawl's share of the host, so a crawl whose many robots.txt files redirect to one fast host gets more than its share there while its worker is short of CPU. That was not measured.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
