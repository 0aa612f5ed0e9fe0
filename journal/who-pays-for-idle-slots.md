# Who pays for idle slots

## The problem
[An independent check](checked-by-the-guide.md) found shares of 63% to 81% on calm clusters of small workers (`lab run tight`), and 88.7% in `tides`.
In both, most slots are owed to polite crawls that can use hardly more. The simulation gave the same figures once it had the lab's kind of site:

    FAIRSHARE_SEEDS=8 go test ./internal/share -v -run 'SlowCrawlsDoNot|TinyWorkers|OwedMost'

Some of the loss is not ours. Polite connections come back at their own times, and a page of 15 s fits in no gap, so on a full worker either slots idle or
somebody waits. No variant that we tried kept much more than 90% of three simulated slots busy, or 92% of four, and the worst crawl cannot do better than that. We have no proof that
no scheduler could. The rest was ours: **on 16 slots only 4% idled, but three crawls paid for nearly all of it.**

## Causes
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

## On real processes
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

## What failed
- **Saving up a second beside any neighbour.** Among quick ones it only breaks the step that polite crawls have fallen into: `four-slots` fell from 97% to 94%. Saving a quarter of the
  neighbour's latency still took `kept-slots` from 95.3% to 92.6%. It now needs a neighbour slower than 2 s.
- **The larger of the last two demands, always.** That is biased, and cost a large crawl's neighbour 6 points.
- **Steering small crawls made a raised weight slower to take effect**, since they now had credit: `fairness` failed with 89.9% in 30 s. A raised crawl, and a new loan, now start
  with a little credit. The worst of six raised crawls has 95.2%, where two runs of the old version gave 92.6% and 88.8%.
- **No gain:** counting polite crawls' waits as overhead, slowing hungry crawls while a polite one is overdrawn, counting bursts as crowding, and larger raises.

## What is left
[Catching up](catching-up.md) has later figures.

- **Workers of three and four slots still break the promise** in `tight`: 33 and 10 of its 57 crawls are under 90%. On eight it holds by one to three points. The aim of 95% is missed at every size.
- Of 16 simulated random mixes on four workers, the worst gave 85% with four slots, and 88% with eight. A slow crawl that is owed nearly all its connections, and is split, loses one that waits at each borrower.
- Beside giants of 30 s on 16 slots, the simulated stretch p99 rose from 0.99 to 1.03. In `-run SpreadEvenly/80`, loans are made 180 times where they were made 7 times.
- With `FAIRSHARE_SEEDS=4` the same two checks miss as before, the one beside tarpits under two seeds instead of one. `FAIRSHARE_SCALE=80` has 0.943 to 0.949 under three seeds (0.929 to 0.958 before). We did not repeat the full scale.
