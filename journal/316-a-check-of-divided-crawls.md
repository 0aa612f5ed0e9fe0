# 316. An independent check of what divided crawls left unexplained

## Do small crawls start late beside a divided one?
One run of `national` with `FAIRSHARE_TEST_PARTS=3` had shown a start p99 of 8.6 s, against 0.1 s without. We ran it shortened to 50 s, in turns, on four cores of a machine with a load of 100 to 200. Each run has 59 small crawls, so the p99 is the slowest start.

| what is divided | start p50 | slowest start |
|---|---|---|
| nothing | 22, 21 ms | 0.26, 0.10 s |
| every crawl, in three parts | 111, 106 ms | 0.72, 1.94 s |
| only the national crawl, with 110,000 domains, after bug 2790 was mended | 23 ms | 0.86 s |

The 8.6 s did not recur, but the direction did. The switch divides the small crawls too, which never happens without it. Each then needs four holders, and the workers were short of CPU. We did not isolate the cause further. The first divided run failed `finishes`, because we had cut the drain too short for one crawl.

The giants' shares in `mixed-storm` were not measured again.

## Broken promises
The tests that call `forWholeSeeds` hid three, and the documents named a fourth as a limit.

- [2790](bugs/2790-a-divided-start-waits-for-the-store.md): a start with `max_pages` waited for the store. A part now begins with a few pages. The root needed no change, since it already counts what a part had before its grants. Four of the exemptions are gone.
- [2791](bugs/2791-max-slots-of-a-divided-crawl.md): a low `max_slots` is refused. A crawl that is submitted with `max_slots` now stays whole, as it did before format 14. The price is that it has only one holder's speed.
- [2792](bugs/2792-discovered-after-a-cancel.md) and [2793](bugs/2793-parts-run-dry-in-an-outage.md) are open.

Repeating the tests also found [2794](bugs/2794-a-parts-last-report-is-lost.md), a race at a cancel, which is mended.

`TestNoRequestOutlastsALeaseThatLivesOnBeats` fails in 2 of 24 seeds with three parts. It then picks the root's worker, which may borrow, and a loan rests on the lender's lease. A borrower of a whole crawl fails the test in the same way, and the holder of a crawl's only part passes 40 seeds.

## The judges
- The lab's second check of the fence compared one part's pages with the whole crawl's count, so it could hardly fail for a divided crawl. It now compares the place of that part's last page in the archive. `divided-faults` passes.
- The lab does not time the recovery of a part that never saves again, nor of a second part that the same fault hits. A crawl that must finish shows the first, but one in the background does not.
- `judgeRecords` and the test of bug 2375 are as strict as before for what they promise.
- The root's two planted bugs were each caught within 20 runs of the divided storms.
