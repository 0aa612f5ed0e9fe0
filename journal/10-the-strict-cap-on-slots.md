# 10. The strict cap on slots, and all that it took to live with it

At first, a worker never had more than `--slots` requests open. This file tells what that one rule cost. Each new mix of crawls missed its shares in a new way, each miss got a
mechanism, and the slicer grew to 3,066 lines and 159 constants without ever keeping promise 3 on small workers. [We then gave the rule up](31-slots-as-a-mean.md).
None of the mechanisms below exists any more. The code and the tests named here are in f72ae09.

The words that this code used:

| word | meaning |
|---|---|
| flow | one crawl's requests on one worker |
| prompt; hungry | a crawl whose share covers its demand; one that could use more than its share |
| headroom; hold | slots that a worker leaves idle for whoever may come; a slot left idle for a certain flow |
| arrears; raise | the slot-time that a crawl has been denied; the larger grant that repays it |
| levy; toll | what is taken from every crawl's grant to pay for raises; and to pay for idle slots |
| shun | the leader's decision not to lend a crawl to a certain worker for a while |

## The problem
Slots are a hard limit, and giants fill them. Going first in the queue is enough while slots come free every
few milliseconds. When giants' fetches take 30 s, a new crawl, or a polite one back from its rest, needs a
slot that was left idle or one taken by force. Idle slots count against the 95% that must be busy. An abort
wastes a fetch, and the site sees the request twice.

## First design: idle slots, and the right to abort
In the simulation of [file 9](09-slot-time.md), seed 1, at b913b00: three giants, and 300 new crawls a minute
for two minutes. Each cell is start p99, stretch p99, slots busy, aborts.

    go test ./internal/share -v -run NewCrawls

| workers x slots, giants' latency | no aborts | no headroom | **both** |
|---|---|---|---|
| 4 x 64, 0.3 s | 19 ms, 0.93, 99.3%, 0 | 22 ms, 0.93, 99.9%, 0 | 19 ms, 0.93, 99.3%, 0 |
| 8 x 8, 0.2 s | 103 ms, 0.93, 98.2%, 0 | the same | the same |
| 4 x 64, 3 s | 51 ms, 0.93, 97.3%, 0 | 102 ms, 0.94, 99.3%, 79 | 46 ms, 0.93, 97.3%, 5 |
| 4 x 64, 30 s | 8.7 s, 4.2, 97.5%, 0 | 103 ms, 0.94, 97.0%, 245 | 102 ms, 0.95, 96.3%, 178 |
| 8 x 16, 30 s | 16.6 s, 6.5, 97.3%, 0 | 103 ms, 0.97, 93.9%, 485 | 103 ms, 0.96, 92.9%, 421 |

"No aborts" has `Slicer.victim` find nothing, and "no headroom" has `Slicer.headroom` return 0. Holds for
flows that are expected back remain in both.

Neither will do alone. Without aborts, a crawl that arrives after a tarpit also gets nothing in its first
30 seconds (`-run Tarpit`). Without headroom, long polite crawls lose a little at every request: the worst five
minutes of `-run Uneven` fall from 0.968 to 0.889, and aborts double, from 310 to 620 in 430,000 requests.

Idle slots have a budget of 2.5%, or up to 3.6% where that buys one whole slot. The cheapest use of it is a
*hold* for a flow whose return can be foreseen: without holds, the worst crawl on workers of four slots gets
0.714 instead of 0.979 (`-run SmallWorkers`). Headroom takes the rest, and grows only while prompt requests are late or
fetches are slow. A fetch is aborted only if it, or its crawl, has shown itself slower than a second; the
youngest goes first, and a URL aborted twice is spared, or four times for a new crawl's first requests.

### What failed
- **Aborting more to stay above 95% busy.** In the last row, aborts come faster than the giants finish pages,
  every running URL is soon spared, and stretch reaches 2.4 with 708 aborts at 96.7% busy. Now each abort for
  a young crawl buys three slot-seconds of headroom. **That row misses the 95%**, knowingly: the small crawl's
  wait matters most, and its test asks for 90%.
- **Letting the leader shrink the headroom** whenever hungry crawls lost more than 3.6%. It traded their misses for
  worse ones among polite crawls (stretch up to 1.36), and was taken out again.
- **Very quick requests may run in the headroom**, since they are as good as a free slot. At first they did not
  count towards it, so it never filled, and a slower crawl waited for ever: 0.16 in 30 seconds, seen only at
  1,000 crawls.

## Second design: keep a slot by forecast
`share` had been tuned in a simulation whose latencies vary by 10%. The lab's sites, like many real ones, answer
in the same time every time. Requests that begin together then end together, and a polite crawl back from its
rest finds no slot until the next bunch. In `lab run chaos`, small crawls beside a giant of 1 s made exactly one
request a second, 16% to 26% of their shares, while the cluster had slots to spare. On one worker of four slots
(`lab run four-slots`) polite crawls got 63%.

The slicer had three defences: holds for one connection whose rests it had inferred, headroom that grew while
requests were late, and a budget for both. Workers under 16 slots got no headroom. And a giant whose demand was
met counted as prompt, so it could take what was kept.

The worker knows each connection's rest, and now tells the slicer. From that and the flows' latencies the slicer
forecasts when slots will be needed and come free, and fills the last ones only if nobody would wait for longer
than they can afford: 2% of their time, or up to 8% where the worker idles that much for their sake. Each flow's real waits
are booked against that, so a forecast that is wrong corrects itself. The planner also leaves a margin beside small crawls while
the cluster has slots to spare.

Then we took the old parts out one at a time, in simulation, over eight seeds of `-run Uneven`. The figures are means
of each run's worst crawl. All parts are still there in 00b513f.

| | 5 min | 30 s | busy | aborts |
|---|---|---|---|---|
| forecast and all the old parts | 0.961 | 0.916 | 98.6% | 153 |
| **without any headroom** | 0.966 | 0.934 | 99.6% | 257 |
| **without the cap on slow crawls as a class** | 0.966 | 0.917 | 98.6% | 154 |
| without patience | 0.875 | 0.818 | 98.7% | 356 |

Headroom and the cap went, at the price of more aborts. With no headroom at all, stretch reached 1.15 among giants of
30 s, so each abort for a young crawl still makes slow crawls leave half a slot free for some seconds.

### What failed
- **Sorting the forecast's events** took 85% of the simulation's time. It is now a histogram of 256 moments.
- **Expecting connections of a flow that already waits.** Its own overdue connections then kept every slot from
  everyone, itself included: 84% busy.
- **Remembering only 256 resting connections.** A worker lets one visit of a crawl wait at a time, so the others'
  waits show only in the record of who was expected. A crawl of 695 connections seemed never to wait, and got half its share.
- **Overdrafts that never fade.** On a crowded worker all reached the limit, and a crawl that lost 25% ranked with one that lost 3%.
- **Letting giants that fell a little behind take kept slots.** Polite crawls then had theirs kept for longer, and both lost.
- **A ceiling with room for bursts on a split crawl's holder.** The holder has first pick of the visits, so it ran at the ceiling always,
  and its neighbours got 0.905.

### Other causes that real processes showed
| seen | cause | now |
|---|---|---|
| of 80 crawls on 12 slots, two or three got 65% to 79% | overhead was booked that nobody paid for, so the last crawl to be placed went without | 98% |
| 8 connections, owed 8 slots on three workers, got 87% (`weights`) | one always waited at the borrower without a cap | 97% |
| crawls of 20 ms sites got 95% | a request holds its slot for longer than the site sees it | 0.6 ms is not charged: 97% |
| two connections without delay at a shared host, beside a giant on 4-slot workers: 71% | each turn of 100 ms began by waiting for a slot | turns grow to 20 times that wait |

Thirteen crawls of one connection cannot be spread evenly over three workers of four slots: five would get 87% for ever.
The planner now passes the odd one on when a worker's crawls are two seconds in arrears (`thirteen`: 97%).

### On real processes
On 8-core VMs, often with several runs side by side, which costs quick sites a point or two. "After" lists every run of the
last few versions. A share is that of the worst crawl, in its worst 30 seconds unless marked.

| `lab run` | before | after |
|---|---|---|
| `bench` | 92.7%, 96.8% busy, start p99 84 ms | 97.5% and 97.3%, 99.2% busy, start p99 41 and 47 ms, stretch p99 0.88 |
| `fairness`, 5 min | 95.3% | 97.0% and 97.6%; 94.3% in a run whose coordinators needed 45% more CPU time for the same work |
| `fairness`, 30 s | 79.2% | **89.3% and 80.9%**; 87.7% in that slower run |
| `start` | | start p99 186 ms, and 264 ms for 300 at once; stretch p99 0.89; 99.4% busy |
| `hostile` | 84% | 94.3%, **87.7%**; cut to 45 s: **84.3%**, 96.5%, and 96.7% with the fix below |
| `four-slots`, whole run | 63% | 95.8%, 94.7%, **92.5%**, 94.7%; 93.9% to 96.7% busy |
| `weights` | 87% | 96.8%, 96.6%, 92.0% |
| `tarpits`, 5 min | | 97.4%, 97.3% |
| `shared-host`, turns | 88.4% | 88.4%, 85.8%; never a breach of politeness |
| `chaos` | small crawls stuck at 16% | the worst got 66% of its share over a life of 30 s with two changes of holder |

In the two bad runs of `hostile`, a worker that was busy with hostile pages had given up 19 and 32 slots to help a small
crawl's one borrower. It now gives up no more than the borrowers lack. That does not arise in every run, so one good run proves little.

### Where it fell short
- **Few slots, slow giants and polite crawls together** (`no-room`). A slot kept for a polite crawl is a quarter of a worker, and no
  fetch of 900 ms fits in its rests. Small crawls keep start p99 under 225 ms and stretch under 0.95, but 89% to 91% of slots are busy
  and the giants get 87% to 90%. We chose the small crawl's wait.
- **A shared host with short rests, beside a giant on 4-slot workers.** A ticket comes only 50 ms ahead, which is too late to free a slot.
  Turns follow the weights, but the worst crawl got 69% to 79% of its slot-time.
- **A weight raised sixteenfold.** The 30 s misses in `fairness`, but for the slower run, are the window that ends two seconds after the patch. Most of
  what is owed in it falls in those seconds. The holder anticipates the new grant, but slots have to come free, and loans take a second.
- **Simulation**, with `FAIRSHARE_SEEDS=8`: 2 checks miss, where 12 did, and neither in a fault test (0.950 in five minutes, 0.870 in 30 s).
  With `FAIRSHARE_SCALE=100` **the test still fails**: the worst five minutes are 0.944 (0.907 before), 3 crawls of 1,000 are under 95% and none
  under 90%; the worst 30 s are 0.884.

## Three misses on small workers, and after a change of weight
The forecast left three misses, each with a cause of its own. The figures are from real processes
on 8-core VMs, with several runs side by side, and a share is that of the worst crawl.

### A weight raised sixteenfold
We blamed the time that messages take. But a grant named the weight last *reported*, while its slots came from the plan before.
The holder, which anticipates a higher weight, took that for the leader's answer and fell back to the old share until the next round.
A grant now names the weight that it was made for. A raised weight and a new worker are also reported, and planned for, at once.

| | before | after |
|---|---|---|
| six crawls patched from 5 to 80, in a `fairness` cut to 85 s; worst 30 s of each | 67% to 90% | 96% to 101% |
| `lab run fairness`, 30 s | 89.3%, 80.9% | 92.5%, 93.0%; the patched crawl 96.5%, 95.9% |
| the same, 5 min | 97.0%, 97.6% | 96.4%, 96.6% |
| `lab run demo`, slots busy | 86%, 85%, 85%, 79%, 78% | 90%, 90%, 90%, 89%, 89%, 80% |
| the same without its fault | 94.7% | 96.7% |

An earlier run of `fairness`, which began on a busy VM and had two variants that we then dropped, **failed**: two other crawls got 83.2% and 89.3% in 30 s.
The demo lasts 18 s, and a killed worker's slots count as usable for three of them. In the run of 80%, the giant all but stopped for those seconds.

### Crawls of one host beside a giant (`shared-and-giant`)
With rests of 50 ms or more, a turn was one request, and each began by waiting for a slot while the host lay idle. Turns now grow with that
wait, as they did for hosts without rests, and within a turn the forecast keeps the slot. In five minutes the worst crawl got 68.8%, and now gets
90.6%, 90.9%, 91.2%, 91.7% and 92.8%. The giant pays: it falls from 99% to 94%, and busy slots from 96% to 94%.

- **Turns of up to a second for everyone** cost the lightest of fifty crawls too much at a window's edge: 0.895 in simulation. So a turn is at most its crawl's
  part of the host over ten seconds.
- **Keeping a slot for every announced ticket** did no better (88.7%, 90.1%, 93.0%), and failed a test of uneven crawls.

### Polite crawls beside slow giants
No fetch of 900 ms fits in a rest of 100 ms, so a polite crawl costs a whole slot. Either it waits, or it shares that slot.

**Those that come and go** (`no-room`) now wait: in its first 15 s, on a worker that idles more than 8%, a crawl bears a loss of 25%.
Over five minutes that allows it under 9%. Four seeds each:

| | giants | busy | stretch p99 |
|---|---|---|---|
| before | 88.3% to 92.2% | 90.2% to 92.3% | 0.92 |
| placing new crawls beside other polite ones | 89.0% to 92.4% | 90.3% to 92.4% | 1.06 |
| a loss equal to the idle part | 88.8% to 92.3% | 90.5% to 92.2% | 0.91 |
| a loss that rises four times as fast | 90.7% to 92.9% | 91.4% to 92.8% | 0.93 |
| **25% at once** | 92.0% to 93.9% | 91.8% to 93.5% | 0.94 |

Run for five minutes, the giants get 93.8% and 93.9%, where they got 91.5%. Start p99 stays near 210 ms.

**Those that last** (`kept-slots`) gave the giants 90.4% or 96% by luck: two on one worker fall into step and share a slot. The planner now
moves one to the other after 30 s. Six runs gave the worst crawl 95.1% to 95.4%, with 96% busy. Moving after 8 s also caught small crawls (stretch 1.01).

### What did not change
`bench` 97.0% with start p99 47 ms, `thirteen` 96.9%, `weights` 97.3%, `tarpits` 97.0% and 97.7% in five minutes, `shared-host` 88.4% of turns.
`start`, three seeds side by side with the old version: p99 107 to 125 ms against 115 to 120, and 245 to 262 ms against 244 to 252 for 300 at once.

Two runs of `hostile` before these changes gave 95.0% and 93.0%. An old run of `one-giant` on a saturated VM had given up 592 URLs. It predated
three fixes for ports and descriptors that run out (ae7ee88, 2a53166, 12380cb), and its archive is gone, so that cause is only likely. A new run saved 517,000 pages and lost none.

### Where it still fell short
- **95% on workers of four slots.** `no-room` and `shared-and-giant` keep the promise of 90% in five minutes, the second by a point. Giants in `no-room` get 87% to 90% in their worst 30 s.
- **Polite crawls whose rests differ** share a slot badly: three of them on twelve slots leave everyone 93%, gathered or not.
- **`tarpits` in 30 s** misses now and then: 86.4% and 95.4% before, 93.0% and 89.9% after, and 78.4% with the dropped variants. We have not found out why.
- **The simulated design target** (`FAIRSHARE_SCALE=1000`, at c0ae617, 21 minutes) **fails**. The worst five minutes are 0.840, where they were 0.777: of 10,000 crawls,
  33 are under 95% and **6 under 90%**. The worst 30 s are 0.590, with 30 crawls under 90%. Slots are 99.4% busy, start p99 is 91 ms and stretch p99 0.95; a plan takes 12 ms.
  The worst crawl in five minutes had three polite connections and was owed 0.76 slots. The cause is unknown.

## Why six crawls in ten thousand missed their shares
The simulated design target left six of 10,000 crawls under 90% of their shares, and we did not know why.
A run takes a quarter of an hour and names only its worst crawl. So we ran 150 workers under four seeds, which takes two minutes,
and traced every crawl that went short, with its neighbours. That gave six of 6,000 under 90%, the worst at 60.9%.

    FAIRSHARE_SEEDS=4 FAIRSHARE_SCALE=150 go test ./internal/share -v -timeout 1h -run DesignTarget

We expected one rare cause. There were seven, most of them beside a large crawl that is *prompt*: its share is its demand, so it goes first.
Some showed only once others were mended.

| the victim | cause | now |
|---|---|---|
| half a slot beside 58 prompt ones: 61% | It had fallen behind and should have gone first. But its heap is ordered by turn, and a flow with more credit was in front | flows that are behind have a heap of their own |
| its neighbours: 80% | When grants cannot all be met, hungry flows go short by up to a fifth. That was meant for a worker full of them | the fewer slots they have, the less they give up |
| 994 polite connections of 100 ms, all lent: 82% | A borrower asks for enough visits to fill its grant, and by the time that they come, other requests have ended | its loans are granted more than is booked, by as much as it is measured to lack. And quick prompt crawls are the last to be lent |
| small polite crawls: 91% to 94% | A large split crawl always had an older request waiting, and so came first | with half its grant running, it makes way |
| 26 slots, lent and recalled again and again: 86% | Its neighbour's share wavered about the limit for running whole. Others lost their credit each time that they stopped being prompt | limits are wider for a crawl that is within them |
| the same crawl, raised by only 1% | Arrears were measured against the mean, and a few crawls got up to seven times their share from idle slots. So nearly all were in arrears, and shared the money for raises | 99% of a share is enough |
| 24 slow slots, with none running for seconds | It had to leave a few slots free, and a quick crawl took each as a spare, up to 33 for a grant of 4.5 | a flow with a slot too many takes no more while another is kept waiting |

A new leader also forgot which crawls ran at home, and swapped some. It now adopts that with the loans.

| 6,000 crawls | under 90% | under 95% | worst | under 90% in 30 s |
|---|---|---|---|---|
| before | 6 | 22 | 0.609 | 19 |
| the first three | 2 | 13 | 0.858 | 28 |
| without the change of who is lent | 0 | 23 | 0.907 | 27 |
| and the fifth and sixth | 0 | 15 | 0.909 | 28 |
| and the fourth, with who is lent | 0 | 6 | 0.923 | 7 |
| **all (c386fa6)** | 0 | 4 | 0.935 | 8 |

At full scale (`FAIRSHARE_SCALE=1000`, seed 1, c386fa6) **none of 10,000 is under 90%, but the worst has only 0.903**. Twelve are under 95%, where 33 were, and twelve
under 90% in 30 s, where 30 were. Slots are 99.4% busy, start p99 is 89 ms and stretch p99 0.95, as before.

The lab's `design-target` is an easier mix. At a twentieth of its size and with pages of 3 KB, its worst crawl got 96.4% before these changes. After them, and with the leader
killed along with the rack, it got 94.9%. On the quiet machine `fairness` gave 96.6%, 94.0% in 30 s and 99.5% busy, and `start` a p99 of 239 ms with its burst, or 132 ms without.

### What failed
- **One closed loop for everything** was the plan: whoever is behind goes first, or is moved. We did not build it. The slicer and the planner had such loops
  already, and the traces showed them blind or unfunded. Only split prompt crawls had none.
- **Lending quick crawls last, whether prompt or not,** split the slow crawls of `tarpits`, and took their neighbours to 0.80 in 30 s. That showed us the cause below.
- **The wrong demands** of `-run WrongDemands` then missed 90% in 30 s in 10 runs of 24, where they had in one. A corrected demand could stick 10% too low or 12% too high.
  A demand that is only our guess is now revised more readily: the worst of 24 is 0.926.

### `tarpits` in 30 seconds
A slow crawl with a grant of 3.75 holds three slots or four. Split into 3.25 and 0.5 it holds three or five, for 25 s at a time, and its quick neighbour has 77% meanwhile.
Slow crawls now keep their holder's slots before quick ones. They also take their last slot out of step with the others, so that their requests do not all end together.
The simulation showed no gain from that second rule, but on real processes the slots in use were much steadier with it.

| `lab run tarpits`, seeds 1 to 3, side by side on an overloaded machine | worst 30 s | worst 5 min |
|---|---|---|
| before | 75.8%, 86.3%, 81.7% | 93.4%, 94.1%, 93.0% |
| after | 89.2%, 90.2%, 90.6% | 94.7%, 94.6%, 94.6% |

On the quiet machine, seeds 1 to 4 then gave 94.2%, **89.8%**, 90.5% and 90.1%, so one still **failed**. While both slow crawls have four slots, the quick ones have 93% of their shares, and a site
of 20 ms sees about 97% of the time for which its slot is held. So a slow crawl now pauses before it refills its last slot, even when it has credit. The same seeds gave **93.4%, 92.8%, 94.0%
and 94.2%**, and 96.6% or more in five minutes. `fairness` gave 96.3% and 93.3%, and the 6,000 simulated crawls 0.930 at worst, with five under 95%. The full scale was not run again.

### Across outages
Windows with many faults had 62% to 79% on VMs. `lab run outages` has twelve faults in 330 s. Its worst crawl got 82.1%, and the median one 84.8%.
For 30 s no site had any request open, since no worker may fetch without a lease, and there is none without a ledger. Without those seconds the figures are 91.1% and 94.1%.
The rest is mostly the three or four seconds that a crawl stands still each time that its own holder is lost.

- **The lab counts slots that are not live.** Capacity is the last answer of `/v1/cluster`, which stands through an outage. We left the verdict so, since a cluster
  that stopped by its own fault must not be excused. The report now gives the second figure too.
- **Nothing can be made up.** A polite crawl is already at its limit. A hungry one could only take from others that lost the same seconds.

So a window holds 90% while a crawl stands still for less than about 25 s of it. That allows one lost rack with Ceph's pause, and hardly two. We did not repeat the runs on VMs.
[Later](#repaying-what-a-crawl-has-lost) we did find a little to make up, and some idleness to avoid.

### What was left
- **The aim of 95%, and 90% in 30 s, are still missed** by a few simulated crawls, so `-run DesignTarget` fails. The six worst at full scale are all split crawls
  whose share is their demand, so that any wait is lost; the worst waited on a holder with another bursty crawl. Those that miss in 30 s are mostly owed only a few slots.
- **Workers of four slots** are as they were: `no-room` 93.7% against 93.6%, `shared-and-giant` 91.9% against 89.2%, `kept-slots` 94.1% against 95.0%, one run each on that
  machine. There a slot kept for a polite crawl is a quarter of a worker, and we still prefer the small crawl's wait.
- **A starved machine** holds slots for longer than sites see them, and the slicer cannot tell. With three to five times as many threads to run as cores, `fairness`
  **failed** before and after, side by side: its quickest crawl got 81.9% and 85.3%.
- With `FAIRSHARE_SEEDS=4`, two other checks missed at c386fa6: 0.950 in five minutes as before, and 0.843 in the 30 s just after two crawls turn into tarpits.

## Who pays for idle slots
An independent check (`git show a22cef2:lab/reports/03-following-the-guide.md`) found shares of 63% to 81% on calm clusters of small workers (`lab run tight`), and 88.7% in `tides`.
In both, most slots are owed to polite crawls that can use hardly more. The simulation gave the same figures once it had the lab's kind of site:

    FAIRSHARE_SEEDS=8 go test ./internal/share -v -run 'SlowCrawlsDoNot|TinyWorkers|OwedMost'

Some of the loss is not ours. Polite connections come back at their own times, and a page of 15 s fits in no gap, so on a full worker either slots idle or
somebody waits. No variant that we tried kept much more than 90% of three simulated slots busy, or 92% of four, and the worst crawl cannot do better than that. We have no proof that
no scheduler could. The rest was ours: **on 16 slots only 4% idled, but three crawls paid for nearly all of it.**

The figures are the worst crawl's five minutes, as a mean of 12 simulated seeds, with one change left out of an earlier form of 60ee1d9. "Still" is the end of `tides`.

| | 10 × 3 | 8 × 4 | 4 × 8 | 2 × 16 | still |
|---|---|---|---|---|---|
| before | 0.60 | 0.74 | 0.79 | 0.86 | 0.89 |
| **all of these** | 0.78 | 0.86 | 0.91 | 0.94 | 0.94 |
| without a toll on every crawl that is short of its demand; it fell only on hungry ones of a whole slot | 0.77 | 0.83 | 0.90 | 0.91 | 0.89 |
| without steering fractions of a slot by what they were measured to get | 0.76 | 0.83 | 0.89 | 0.94 | 0.92 |
| without counting what a resting crawl lacks as overhead | 0.77 | 0.84 | 0.90 | 0.93 | 0.94 |
| without polite crawls bearing the same toll, in waiting | 0.76 | 0.82 | 0.90 | 0.93 | 0.94 |
| without letting them save it up for one wait of a second, which lets a slow page in | 0.76 | 0.81 | 0.87 | 0.92 | 0.94 |
| without a crawl that never rests yielding its slot to one that has lost more | 0.75 | 0.84 | 0.92 | 0.94 | 0.94 |
| without telling a wait for one's own grant from a loss | 0.79 | 0.85 | 0.91 | 0.94 | 0.91 |

Three more explain the aborts.
- **Slivers.** A slow crawl was lent 0.1 slots here and there, and held a whole one in each place. It now refuses less than 0.3 until it is in arrears.
  On three slots that gave 0.82 for 0.79, and 29% of slow requests were aborted instead of 39%. Refusing less than 0.8 gave 0.72.
- **Moves.** Real runs had over 100 moves where the simulation had 10. About one report in 200 catches a host between two URLs, so that its worker seems to have room. A moved crawl then counts
  as young, and may abort at once. With such reports the simulation made 96 moves. A sharp fall in demand must now be reported twice: 11.
- **No respite.** A flow that has lost a request now finishes four before a polite crawl older than 15 s may take another.

### On real processes
One run each, side by side on one machine. "Before" is from the independent check's runs.

| workers × slots | worst five minutes | slots busy | slow requests aborted |
|---|---|---|---|
| 10 × 3 | 63% → **79.4%** | 89% → 92.3% | 62% → 27% |
| 8 × 4 | 70% → **87.5%** | 89% → 92.5% | 54% → 16% |
| 4 × 8 | 79% → 93.0% | 93% → 95.0% | 26% → 9% |
| 2 × 16 | 81% → 94.1% | 96% → 96.1% | 23% → 5% |
| `tides` | 88.7% → 96.4% | 99.4% | |
| its end, held still | 90.5% → 94.5% | 98.6% | |

The three versions before the last gave 74% to 84%, 78% to 85%, 90.7% to 90.9% and 91% to 95%; two of them 92.0% and 95.7% in `tides`. So one run is good to a few points.
On three slots, aborts now waste 8% of the slow crawls' slot-time, where they wasted 34%.

`fairness` has 98.1% in five minutes and 96.3% in 30 s (before: 96.3% and 94.0%). `start` has p99 224 ms (261) and the same 99.3% busy, but its worst giant had 93.5% in 30 s (98.8%).
`four-slots`, `kept-slots` and `no-room` are as they were.

### What failed
- **Saving up a second beside any neighbour.** Among quick ones it only breaks the step that polite crawls have fallen into: `four-slots` fell from 97% to 94%. Saving a quarter of the
  neighbour's latency still took `kept-slots` from 95.3% to 92.6%. It now needs a neighbour slower than 2 s.
- **The larger of the last two demands, always.** That is biased, and cost a large crawl's neighbour 6 points.
- **Steering small crawls made a raised weight slower to take effect**, since they now had credit: `fairness` failed with 89.9% in 30 s. A raised crawl, and a new loan, now start
  with a little credit. The worst of six raised crawls has 95.2%, where two runs of the old version gave 92.6% and 88.8%.
- **No gain:** counting polite crawls' waits as overhead, slowing hungry crawls while a polite one is overdrawn, counting bursts as crowding, and larger raises.

### What was left
- **Workers of three and four slots still break the promise** in `tight`: 33 and 10 of its 57 crawls are under 90%. On eight it holds by one to three points. The aim of 95% is missed at every size.
- Of 16 simulated random mixes on four workers, the worst gave 85% with four slots, and 88% with eight. A slow crawl that is owed nearly all its connections, and is split, loses one that waits at each borrower.
- Beside giants of 30 s on 16 slots, the simulated stretch p99 rose from 0.99 to 1.03. In `-run SpreadEvenly/80`, loans are made 180 times where they were made 7 times.
- With `FAIRSHARE_SEEDS=4` the same two checks miss as before, the one beside tarpits under two seeds instead of one. `FAIRSHARE_SCALE=80` has 0.943 to 0.949 under three seeds (0.929 to 0.958 before). We did not repeat the full scale.

## Repaying what a crawl has lost
The promise of 90% in five minutes was still missed on small workers, and across outages.
We hoped that both were a matter of paying back whoever had lost most. Little of either was. But the search found two larger misses that no workload had shown.

Most runs of real processes below shared one machine with up to four times as many threads to run as cores, so each is good to a few points.

### Where the time goes in outages
We added up the records of `lab run outages` and `odd-faults` second by second.

| lost, in points of a share | `outages` | `odd-faults`, three runs |
|---|---|---|
| no request open anywhere: no ledger, or every node down | 9 | 9 to 10 |
| the rest, for the median crawl: mostly the 3 s until a dead holder's lease ends | 6 | 6 to 10; it has one lasting crawl |
| besides, for the worst crawl: it lost its holder more often | 4 | |

The worst crawls of `outages` are polite ones at their limit. **Nothing can repay them**, and they have 81.0% before and after this work.

### A giant without its borrowers
One run of `odd-faults` had 50 of 144 slots idle for 12 s, until the leader changed. `lab run pauses` has only pauses of a few seconds, and there
**a giant ran on 24 of 144 slots for 30 s**. The first reports after a pause showed every loan unused, and the leader's clock had passed the three seconds of doubt in one step. So it shunned
all five borrowers. Beside a rival it also cut the giant's demand. A partition of a few seconds between workers does the same.

- A shun is now a preference: a crawl that finds no other room goes back. A shorter shun would instead send it, again and again, to the one worker that is really cut off, since that has the most room.
- A borrower that gets no visit while requests queue at the holder says nothing of demand.
- Doubt counts only the time for which the leader was watching.

In the 30 s after a simulated partition, one giant now gets 0.998 of its share (0.217 before), and the worse of two 0.978 (0.506; 0.526 with the first change alone).
Two seeds of `pauses` kept 74.7% and 74.2% of the slots busy, pauses included, where they had 61.9% and 71.2%.

### A giant without its holder
Others use its slots meanwhile, and the planner forgot that with the account. Three giants, of which one loses its holder six times in five minutes (`-run Survey/orphan`).
Its figure for 4% is from one seed, and the others are means of 16; the bystander's means are of 24.

| | that giant | the worst 30 s of a bystander, in `-run SharesSurvive` |
|---|---|---|
| forgotten | 0.937 | 0.956 |
| kept as a balance, with a levy of 5% to pay it | 0.983 | 0.895 under one seed of four, which fails |
| the same with 3% | 0.971 | 0.892 under the test's own seed, which fails |
| 4% more weight until it is made up | 0.959 | 0.947, and that test still fails |
| **2.5% more weight** | 0.948 | 0.951 |

Raises come out of one purse, so a giant's balance left nothing for anyone else's. A weight needs no purse. It gains only about a point, and a new leader does not know of it.

### A crawl that is owed all its connections
Random mixes showed a worse case than `tight`: a heavy crawl of a few dozen hosts, too large for one worker. It cannot make up for any wait. Between two of its visits, a giant would
take its slot as a spare. The next visit then waited there, and kept a connection from the other workers too. The giants got up to 1.2 times their shares.

- A slow flow beyond its grant now leaves the slots that such a crawl is granted, up to one more than an eighth of the worker.
- A worker no longer takes visits for a burst that its ceiling would not let it run. That helps on four slots, and does nothing on sixteen.

| `lab run narrow` | worst five minutes | slots busy |
|---|---|---|
| 4 × 16 | **84.5%** → 92.8% | 97.8% → 97.6% |
| the same, seed 2, with an earlier form | 91.7% → 95.3% | 98.7% → 97.5% |
| 8 × 8, seed 3 | **88.5%** → 91.8% | 97.2% → 95.4% |

### Small workers again
We changed 21 constants one at a time, and none moved the worst crawl of four slots by much more than a point upwards. Three loops were blind or short of means:
- **Polite crawls' waiting moved no grant.** What they wait beyond their toll is now reported, and counts as that worker's overhead. This is most of the gain: two points on four slots.
  Counting their plain shortfall did as well, but would take any wrong demand for a crowded worker.
- **Raises could not cancel the toll**, which some crawls win back from spare slots and others cannot. The levy for raises now grows with it.
- **The padding of a tiny share** was taken for a surplus, and cut.

A polite connection may also save up, or overdraw, two seconds instead of one.

    FAIRSHARE_MIXES=48 go test ./internal/share -v -run Survey | grep 'mean of'

| slots | `tight`: worst crawl, mean | mixes under 90% | busy | heavy crawl beside giants: worst, mean | mixes under 90% | busy |
|---|---|---|---|---|---|---|
| 3 | 0.822 → 0.848 | 48 → 48 | 0.909 → 0.912 | 0.833 → 0.881 | 36 → 29 | 0.971 → 0.956 |
| 4 | 0.872 → 0.887 | 48 → 42 | 0.922 → 0.929 | 0.836 → 0.902 | 35 → 20 | 0.972 → 0.961 |
| 8 | 0.920 → 0.926 | 0 → 0 | 0.949 → 0.951 | 0.908 → 0.933 | 15 → 3 | 0.974 → 0.968 |
| 16 | 0.943 → 0.943 | 0 → 0 | 0.965 → 0.966 | 0.931 → 0.953 | 4 → 0 | 0.983 → 0.977 |

Aborts and moves are about as many as before.

| `lab run tight`, worst five minutes | before | after |
|---|---|---|
| 4 × 8, seed 8210 | 90.5%, **89.7%** | 90.6%, 91.7%, 92.1% |
| 8 × 4, seed 2 | **86.8%** | **89.5%**; an earlier form **86.9%** |
| 10 × 3 | **78.2%** (seed 1) | **83.9%** (seed 5); an earlier form **82.2%** (seed 1) |

### What it cost elsewhere
- `FAIRSHARE_SCALE=80`, four seeds: the worst five minutes were 0.951, 0.955, **0.883** and 0.963, the third a crawl that is owed all its connections. They are now 0.947, 0.966, 0.936 and 0.962.
  Slots are 99.4% busy instead of 99.6%, and aborts are a sixth fewer. The test **fails** its aims under two seeds, as before. We did not repeat the full scale.
- `odd-mix` has 97.9%, `tides` 94.2%, `tarpits` 97.1% and 91.7% in 30 s, and the neighbours of `siege` 91.8% in 30 s. All are within the range of earlier runs.
- `start`, side by side: p99 282 ms against 283 ms. `odd-faults` gave 87.1%, and an earlier form 82.3%, where four runs had 81.3% to 85.0%.
- `fairness` has 97.6%, and 93.1% in 30 s. While the machine was at its busiest it **failed**, [as it does then](#why-six-crawls-in-ten-thousand-missed-their-shares): two earlier forms gave its quickest crawl
  88.5% and 92.3%, and the old version, beside the second, 91.7%.

### What failed
- **Capping the requests at every worker** of a split crawl would have removed some code, and gained up to a point. But a crawl that reports half its demand could then never show that, and got 50%.
- **A polite crawl's toll from what hungry ones are measured to lack**, instead of what they are charged: 0.85 for 0.89 on four slots. Less waiting means more idle slots.
- **A levy of 5% always** took the quick neighbours of tarpits from 0.935 to 0.90 in 30 s.
- **Following overhead more slowly** halved the number of crawls under 90% on four slots, but was a little worse on eight, and failed the test of a shared host among slow giants.
- **No gain:** counting overhead or waiting as crowding, so that crawls move; holding spare slots back while a polite crawl is overdrawn; taking slivers of a slot sooner; larger cuts; longer memories of debt and overdraft.

### What was left
- **Workers of three and four slots still break the promise.** On three, `tight` keeps only 91% to 93% of the slots busy, so that even a perfect division would leave little to spare.
- On eight slots, 3 of 48 mixes with a heavy split crawl miss it, and `tight` holds by little.
- **Windows with more than about 25 s of outage** miss it, as before.
- A worker that stays cut off from the others, but not from the leader, costs one giant all its slots (0.71 of its share, where two others keep 0.96).
- Resumed crawls count as new, so after a restart the giants of `outages` seem to leave headroom for them: about 15 of 192 slots idle for up to ten seconds. We did not trace that.

## The wrong guess behind all of these
We took the cap for a given, and asked each time how to mend the latest miss. The section on idle slots even says that on a full worker "either slots idle or somebody waits".
That is true only under a strict cap, and nobody had asked for one: slots stand for a worker's CPU and bandwidth, which are averages.
