# 260. The root of a divided crawl adopts its parts' commits

## The problem
A divided crawl has many holders, and users must see one archive, one set of counts and one `max_pages`. About forty files read a crawl's one head and log. The root must do no work for single pages, or it would be the next holder that limits the crawl.

## How the root learns of a commit
| option | verdict |
|---|---|
| The ledger sums the parts' heads at each read | No. The archive needs one order that never changes, so somebody must commit that order. |
| The root watches the parts' heads, and reads their logs from the store | It could adopt from a part that has no holder. But mail would wait for the store twice, and assignments would have to carry other partitions' heads. Not built. |
| **Each part calls the root after a commit, and five times a second besides** | One call carries spans, counts, mail and grants in both directions. |

A long poll would make fewer calls when nothing happens. But each batch of mail would wake all 64 parts, so it would need a least gap anyway, and is then a poll.

The root writes an ordinary log, through the same code as any partition. A part's archive has offsets of its own, and what the root has confirmed is the part's `sealed_bytes`. So a part forgets adopted spans, and is throttled by too many, exactly as a crawl does with sealed ones.

## What is committed, and what is only said
The plan had each part commit that it is idle, under a version of the settings. Each change of a weight would then have cost every idle part a commit.

So a part commits only its cursors, its last batch and its account of pages. That it is done is in a *status*, which the root keeps in memory. A status counts only with the commit that it came with, and a new root waits 200 ms for fresh ones.

The plan also had the root wait for empty outboxes, which takes a further commit of the root and one of each sender. The root compares the senders' batches with the receivers' cursors instead. In eight simulated crawls of 1 to 5 parts, the crawl was shown as finished 0.34 to 0.66 s after its last page.

## Mail in the root's memory
At first only the senders bounded their mail, at 24 MB each, and the root kept a batch until all its receivers had it. With one of 64 parts away, the root would have held 1.5 GB. It now drops each parcel as that is taken, and takes no more than 64 MB. A sender still keeps whole batches. By arithmetic, a part that saves 2,000 pages a second is throttled once another has been away for half a minute.

## Suspending and cancelling
At first each part let go as soon as it had committed its pages. A cancelled crawl then showed fewer URLs as discovered than its pages name, because the last links were in the mail. The parts now stay until all have stopped and have taken each other's mail, for at most 6 s. The root goes last.

That needs live holders. A whole crawl that is cancelled without one gets a holder afterwards, to count its links. A divided one does not.

## When a part cannot reach its root
The fault tests demand that crawls finish while one worker cannot be reached, or cannot reach one other. A relay through the coordinators would not help in the first case. So a root that most parts have not reached for 5 s moves, and a part that has not reached its root for 10 s moves to the root's worker, where it needs no network. A root has no state worth a standby. When its worker was killed, the counts stood for 1.6 to 2.1 s, in eight simulated runs.

## What it costs
    go test ./internal/partition/root -run '^$' -bench Giant

One second of a crawl with 64 parts, each of which has mail for all 1,024 buckets, took the root's logic 17 ms on a busy machine, and 26 ms once it dropped single parcels. Each figure is one run. That leaves out the encoding of the messages, which grows with the bytes of mail.

## Wrong guesses
- That a batch can be confirmed once no committed part lacks it. After a split, the root's committed state may still have the sender with all its buckets, so a batch for the new half seemed to be for nobody, and its links were lost. The simulation in `partition/root` found that at seed 46, before any part could split. The model had not, since it confirms by the receivers' cursors alone. The root now also waits until it has committed the sender's commit.
- That the crawl's running time is the longest of its parts', since each part leaves out its own outages. But an idle part has no outage. While another part had no disk for 12 minutes, its clock used up `max_seconds`, and the crawl finished without some of its pages. Now all clocks stand still while any part is halted or silent.
- That a part is heard from when it is adopted. While the store was away no part had a commit, and the root moved every 5 s.
- That a part could send its last report after its borrowers had stopped. That can take longer than the root waits for a silent part, and a suspended crawl then showed 571 of 576 pages.
- That a part which is released while its crawl is being cancelled stays released. The crawl is still running then, so the ledger placed the part again, ten times a second.

## How it is tested
`partition/root` runs the real root against toy parts, with crashes, stale holders, lost and reordered messages, splits, restores and a moving `max_pages`. We broke nine of its rules in turn, and 300 seeds noticed eight. They did not notice a root that confirms mail by cursors which it has not committed. That is probably harmless, since a new root hears from every part before it finishes. The rule stays, as the model has it.

    FAIRSHARE_SEEDS=4000 go test ./internal/faulttest -run ForDividedCrawlsThroughAStorm -timeout 1h

That runs 1,000 storms, and all passed in 13 minutes on five cores. In 571 the crawls had 1, 2, 3 or 5 parts. In the other 429 they were split at random, which made 1,721 parts.

`FAIRSHARE_PARTS=3` and `FAIRSHARE_SPLITS=1` run all of `internal/faulttest` with divided crawls. The tests that call `forWholeSeeds` stay undivided. They are about what a divided crawl does otherwise:

- Its first page under `max_pages` needs a commit of the part and one of the root, so it did not start while the store was away. [316](316-a-check-of-divided-crawls.md) mended that.
- While the store or the coordinators are away, it fetches on only within each part, since mail waits for commits.
- Its holders never go on through a restart of the coordinators. They load their heads again, which took 2 s in one run.
- Its own head has no standby and no frontier, and its root's worker may only be a borrower. Those tests look at that head and that worker.
- It gets no holders after a cancel.

Two more tests can fail with `FAIRSHARE_SPLITS=1`, by what a split costs. `TestAPageIsLoadedOnceHoweverOftenItWaits` counts the loads that a hand-over repeats. `TestCrawlOfADeadSeedEndsOnAnIdleCluster` ended 13 s late once, when a split began its hosts' patience again.
