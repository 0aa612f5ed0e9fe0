# Why a starved cluster aborts requests

[With 150 workers on two cores](answering-a-cancel.md), over 40% of requests were aborted. We repeated that at a third of the size, with 50 workers and three coordinators on one
core of a machine that was itself overloaded, and a build that logged the reason for each abort. Single runs differ a great deal: 21 to 36% were aborted.

    printf '#!/bin/sh\nexec taskset -c 0 fairshare "$@"\n' > starved; chmod +x starved
    lab run thousand --binary ./starved --scale 0.05 --set judge.share_5m=0 --set 'faults=[]' \
        --set warmup=30s --set duration=70s --set drain=5s --set groups.steady.until=20s \
        --set groups.small.at=20s --set groups.popular.at=20s --set groups.steady.delay_ms=500..1500

| why, in the first run | requests |
|---|---|
| a borrower's loan ran out, or its crawl was cancelled at the end | 5,785 |
| the holder's own lease ran out | 596 |
| the holder's crawl was cancelled at the end | 427 |
| the slicer wanted the slot | 152 |

So the guess was right. A loan is valid only while its holder's lease is, and a slow renewal leaves about 1.7 s of that. A starved holder took 0.3 to 2 s to answer an
exchange, and a starved borrower as long to send the next. When the loan lapses, every open request must be cut: for all that the borrower knows, the next holder is about to
ask the same hosts. The giants of this workload have a request of 12 to 20 s in nearly every slot, so a lapse every half minute wastes very many. **That is the price
of politeness with a lease of 3 s**, and a longer lease would be paid for in every recovery.

## Two remedies that did not earn their place
Each was run at the same time as the unchanged system, on the same three cores.

| | aborted | pages saved |
|---|---|---|
| unchanged | 8,802 | 10,228 |
| an exchange is not given up after 1 s, but after 3 s | 11,772 | 10,108 |
| a borrower rests for up to 16 s once lapses have cut more than a grant's worth (bc2d5f8) | 7,052 | 10,232 |
| unchanged, for 190 s | 24,943 | 66,414 |
| resting, for 190 s | 21,181 | 67,233 |

Most lapses had followed an exchange that timed out, so we expected much of the longer timeout. It was worse. Resting spared the sites 15 to 20% of the aborts
and saved no more pages, and it could cost a giant its share after two faults in a row. It was removed (c06ecda). So **a starved cluster still wastes slow requests**.

## What the runs found besides
**One run had 16 requests more than 2 s after a cancel's answer**, the last by 0.3 s. A renewal had told the holder that the crawl was gone, but the holding's own goroutine
was to close the partition, and borrowers' calls got the CPU first. They were lent visits under the renewed lease. Each exchange and each request now
looks for such orders itself (`TestOutdatedHoldingLendsNothingBeforeItsOwnLoopHasRun`). None of the seven runs since had a late request.

In the three short runs of the table, small crawls did not finish within the 5 s of `drain`. One of them also had a rest of 672 ms for 846, just after a
lease was lost with a request open. That looks like [the case that stays](answering-a-cancel.md#what-is-left).
