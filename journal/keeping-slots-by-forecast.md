# Keep a slot by forecast, not by headroom

## The problem
`share` had been tuned in a simulation whose latencies vary by 10%. The lab's sites, like many real ones, answer
in the same time every time. Requests that begin together then end together, and a polite crawl back from its
rest finds no slot until the next bunch. In `lab run chaos`, small crawls beside a giant of 1 s made exactly one
request a second, 16% to 26% of their shares, while the cluster had slots to spare. On one worker of four slots
(`lab run four-slots`) polite crawls got 63%.

The slicer had three defences: holds for one connection whose rests it had inferred, headroom that grew while
requests were late, and a budget for both. Workers under 16 slots got no headroom. And a giant whose demand was
met counted as prompt, so it could take what was kept.

## The design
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

## What failed
- **Sorting the forecast's events** took 85% of the simulation's time. It is now a histogram of 256 moments.
- **Expecting connections of a flow that already waits.** Its own overdue connections then kept every slot from
  everyone, itself included: 84% busy.
- **Remembering only 256 resting connections.** A worker lets one visit of a crawl wait at a time, so the others'
  waits show only in the record of who was expected. A crawl of 695 connections seemed never to wait, and got half its share.
- **Overdrafts that never fade.** On a crowded worker all reached the limit, and a crawl that lost 25% ranked with one that lost 3%.
- **Letting giants that fell a little behind take kept slots.** Polite crawls then had theirs kept for longer, and both lost.
- **A ceiling with room for bursts on a split crawl's holder.** The holder has first pick of the visits, so it ran at the ceiling always,
  and its neighbours got 0.905.

## Other causes that real processes showed
| seen | cause | now |
|---|---|---|
| of 80 crawls on 12 slots, two or three got 65% to 79% | overhead was booked that nobody paid for, so the last crawl to be placed went without | 98% |
| 8 connections, owed 8 slots on three workers, got 87% (`weights`) | one always waited at the borrower without a cap | 97% |
| crawls of 20 ms sites got 95% | a request holds its slot for longer than the site sees it | 0.6 ms is not charged: 97% |
| two connections without delay at a shared host, beside a giant on 4-slot workers: 71% | each turn of 100 ms began by waiting for a slot | turns grow to 20 times that wait |

Thirteen crawls of one connection cannot be spread evenly over three workers of four slots: five would get 87% for ever.
The planner now passes the odd one on when a worker's crawls are two seconds in arrears (`thirteen`: 97%).

## On real processes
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

## Where it fell short
[Shares on small workers](shares-on-small-workers.md) takes up the first three, and has the simulation at full scale.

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
