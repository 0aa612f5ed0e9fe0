# Why six crawls in ten thousand missed their shares

## The problem
[The simulated design target](shares-on-small-workers.md) left six of 10,000 crawls under 90% of their shares, and we did not know why.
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

## What failed
- **One closed loop for everything** was the plan: whoever is behind goes first, or is moved. We did not build it. The slicer and the planner had such loops
  already, and the traces showed them blind or unfunded. Only split prompt crawls had none.
- **Lending quick crawls last, whether prompt or not,** split the slow crawls of `tarpits`, and took their neighbours to 0.80 in 30 s. That showed us the cause below.
- **The wrong demands** of `-run WrongDemands` then missed 90% in 30 s in 10 runs of 24, where they had in one. A corrected demand could stick 10% too low or 12% too high.
  A demand that is only our guess is now revised more readily: the worst of 24 is 0.926.

## `tarpits` in 30 seconds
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

## Across outages
Windows with many faults had 62% to 79% on VMs. `lab run outages` has twelve faults in 330 s. Its worst crawl got 82.1%, and the median one 84.8%.
For 30 s no site had any request open, since no worker may fetch without a lease, and there is none without a ledger. Without those seconds the figures are 91.1% and 94.1%.
The rest is mostly the three or four seconds that a crawl stands still each time that its own holder is lost.

- **The lab counts slots that are not live.** Capacity is the last answer of `/v1/cluster`, which stands through an outage. We left the verdict so, since a cluster
  that stopped by its own fault must not be excused. The report now gives the second figure too.
- **Nothing can be made up.** A polite crawl is already at its limit. A hungry one could only take from others that lost the same seconds.

So a window holds 90% while a crawl stands still for less than about 25 s of it. That allows one lost rack with Ceph's pause, and hardly two. We did not repeat the runs on VMs.
[Later](catching-up.md) we did find a little to make up, and some idleness to avoid.

## What is left
- **The aim of 95%, and 90% in 30 s, are still missed** by a few simulated crawls, so `-run DesignTarget` fails. The six worst at full scale are all split crawls
  whose share is their demand, so that any wait is lost; the worst waited on a holder with another bursty crawl. Those that miss in 30 s are mostly owed only a few slots.
- **Workers of four slots** are as they were: `no-room` 93.7% against 93.6%, `shared-and-giant` 91.9% against 89.2%, `kept-slots` 94.1% against 95.0%, one run each on that
  machine. There a slot kept for a polite crawl is a quarter of a worker, and we still prefer the small crawl's wait.
- **A starved machine** holds slots for longer than sites see them, and the slicer cannot tell. With three to five times as many threads to run as cores, `fairness`
  **failed** before and after, side by side: its quickest crawl got 81.9% and 85.3%.
- With `FAIRSHARE_SEEDS=4`, two other checks missed at c386fa6: 0.950 in five minutes as before, and 0.843 in the 30 s just after two crawls turn into tarpits.
