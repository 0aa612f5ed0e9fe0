# Catching up

## The problem
The promise of 90% in five minutes was missed [on small workers](who-pays-for-idle-slots.md), and [across outages](misses-among-ten-thousand.md#across-outages).
We hoped that both were a matter of paying back whoever had lost most. Little of either was. But the search found two larger misses that no workload had shown.

Most runs of real processes below shared one machine with up to four times as many threads to run as cores, so each is good to a few points.

## Where the time goes in outages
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

## A crawl that is owed all its connections
Random mixes showed a worse case than `tight`: a heavy crawl of a few dozen hosts, too large for one worker. It cannot make up for any wait. Between two of its visits, a giant would
take its slot as a spare. The next visit then waited there, and kept a connection from the other workers too. The giants got up to 1.2 times their shares.

- A slow flow beyond its grant now leaves the slots that such a crawl is granted, up to one more than an eighth of the worker.
- A worker no longer takes visits for a burst that its ceiling would not let it run. That helps on four slots, and does nothing on sixteen.

| `lab run narrow` | worst five minutes | slots busy |
|---|---|---|
| 4 × 16 | **84.5%** → 92.8% | 97.8% → 97.6% |
| the same, seed 2, with an earlier form | 91.7% → 95.3% | 98.7% → 97.5% |
| 8 × 8, seed 3 | **88.5%** → 91.8% | 97.2% → 95.4% |

## Small workers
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

## What it costs elsewhere
- `FAIRSHARE_SCALE=80`, four seeds: the worst five minutes were 0.951, 0.955, **0.883** and 0.963, the third a crawl that is owed all its connections. They are now 0.947, 0.966, 0.936 and 0.962.
  Slots are 99.4% busy instead of 99.6%, and aborts are a sixth fewer. The test **fails** its aims under two seeds, as before. We did not repeat the full scale.
- `odd-mix` has 97.9%, `tides` 94.2%, `tarpits` 97.1% and 91.7% in 30 s, and the neighbours of `siege` 91.8% in 30 s. All are within the range of earlier runs.
- `start`, side by side: p99 282 ms against 283 ms. `odd-faults` gave 87.1%, and an earlier form 82.3%, where four runs had 81.3% to 85.0%.
- `fairness` has 97.6%, and 93.1% in 30 s. While the machine was at its busiest it **failed**, [as it does then](misses-among-ten-thousand.md#what-is-left): two earlier forms gave its quickest crawl
  88.5% and 92.3%, and the old version, beside the second, 91.7%.

## What failed
- **Capping the requests at every worker** of a split crawl would have removed some code, and gained up to a point. But a crawl that reports half its demand could then never show that, and got 50%.
- **A polite crawl's toll from what hungry ones are measured to lack**, instead of what they are charged: 0.85 for 0.89 on four slots. Less waiting means more idle slots.
- **A levy of 5% always** took the quick neighbours of tarpits from 0.935 to 0.90 in 30 s.
- **Following overhead more slowly** halved the number of crawls under 90% on four slots, but was a little worse on eight, and failed the test of a shared host among slow giants.
- **No gain:** counting overhead or waiting as crowding, so that crawls move; holding spare slots back while a polite crawl is overdrawn; taking slivers of a slot sooner; larger cuts; longer memories of debt and overdraft.

## What is left
- **Workers of three and four slots still break the promise.** On three, `tight` keeps only 91% to 93% of the slots busy, so that even a perfect division would leave little to spare.
- On eight slots, 3 of 48 mixes with a heavy split crawl miss it, and `tight` holds by little.
- **Windows with more than about 25 s of outage** miss it, as before.
- A worker that stays cut off from the others, but not from the leader, costs one giant all its slots (0.71 of its share, where two others keep 0.96).
- Resumed crawls count as new, so after a restart the giants of `outages` seem to leave headroom for them: about 15 of 192 slots idle for up to ten seconds. We did not trace that.
