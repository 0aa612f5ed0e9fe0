# 388. The last check of format 14

Both checks ran on c4e55392, on a machine of 32 cores. Two of the cores also built a release for a part of the time. **Neither check passed whole.**

## The recorded check
    lab/promises/check.sh --strict --with all --calm 85 --seed 71100

Seeds 71100 to 71109 ran side by side, on three cores each. Nine passed. Their worst shares were 95.3, 95.3, 94.8, 91.2, 92.5, 93.5, 94.7, 93.5, 93.8 and 90.2%, so four reached the aim of 94%. Over all ten, **starts among faults took 2.47 s at p99,** which breaks the promise of 2 s: 37 of 2,577 took longer.

Seed 71101 broke row 145. After a hand-over, the crawl fetched the first and the third of some URLs that differ only in `utm_source`, and wrote a redirect for the second. The check expects the first two. We did not look at whether the redirect was written too early.

On crowded cores, row 78 had seemed worse than at b210c05. On an idle VM it held in three runs of each, taken in turn.

## The lab's check
    lab/check.sh 71200 OUT

Of 28 workloads, 23 passed. It had not been run on format 13, so the causes may be older than format 14.

| workload | what broke | what we know |
|---|---|---|
| `mixed-storm` | one crawl lacked its pages, and warned `needs_browser` | a bug: [3131](bugs/3131-no-render-just-after-a-change-of-leader.md) |
| `mixed-storm`, `mixed-day` | 21 and 34 `HEAD` requests for URLs that the crawl had not been served | not traced. The audit allows a `HEAD` only for a URL that has worked |
| `orders-in-faults` | one crawl passed its rests and its `max_slots` | its user had just lifted both. That call was first sent while the workers were away, and never confirmed, so the audit did not count it. The crawl ran as if it had taken effect |
| `fairness` | 12 shares under the bar of 95%; the three that we read were 92.8% to 94.2% | not traced |
| `hostile` | one share of 80% in 30 s, under the bar of 90% | not traced |

## Two tests that failed once
- `TestYieldingWorkUsesTheStoreWithoutFillingItsQueue` failed under the race detector once calls entered in order ([2901](bugs/2901-one-job-starves-another-of-the-store.md)). Several calls could end before the window was full again, so it hardly grew. A call now counts if the window was full at any time during it.
- `TestAnOlderCatalogGivesRightAnswersWhileLeadersThatFailMoveIt` took its model before a call during which the leader erased a deleted crawl's name. The whole answer must now equal the model from before the call or from after it. An independent check reproduced the cause, and found the replacement as strict.
