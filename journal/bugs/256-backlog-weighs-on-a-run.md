# 256. A watch's backlog weighs on each run

Status: mended

**Found by** an independent check of fixes.

**Showed as** a watch with `max_frontier` that paused in its second run. With 150,000 pending links, a run of 10 s saved 15 of 18 new pages, one of 60 pages took 44 s and not 5, and `max_pages_per_host` counted the backlog as failed. Format 9 did none of this. Beside a link that always answers 500, short runs fetched none of the backlog.

**Cause.** The fix of [251](251-watch-never-carries-on.md) looked up and queued the whole backlog, however little of it a run could fetch. It then waited for all other pages, also those that failed.

**Fix.** The backlog waits in the crawl's log, outside the frontier (now `partition/backlog.go`). It enters when nothing else is left, as far as each limit has room, and the rest counts as `left_to_next_run`. After a quarter of `max_seconds` without work, it goes on beside failing pages, one link at a time.

A seed stops looking up an origin's links once it has enough of them to fill the run. A tight bound alone would have lost pages: links that robots.txt forbids look pending again after eight runs, and would come to be all that is found. So each known failure raises the bound.

An independent check found three faults in this fix, which are mended. The ledger dropped a conclusion that had no warning, so a run that had saved all that it had queued handed nothing on. And one bound for all hosts let links that were out of scope, or beyond their host's limit, hide the others. A port that was given up also took the backlog of its whole host with it.

**That fix caused two more faults.**
- A run admitted only as many links as a limit had room for, in the same order in every run. If all of those fail, no good page is queued to show that their host is well. Behind 12 links that answer 500, runs with `max_pages_per_host` 20 and `max_seconds` 20 saved none of 60 articles in 18 runs. Format 10 saved all in three. Without `max_seconds` they are saved, but a run takes 81 s and not 1. With `max_pages` 12 the first came in the tenth run. Articles that vanish meanwhile are lost.
- `enoughLinks` is read once, at the seed. A run whose `max_pages` was raised from 50 to 1,000 finished at 514, without a warning, and left the rest to the next run. Format 10 saved 1,000.

**Second fix.** The collection stores its backlog. A run reads it in rounds, only when it has nothing new left, and for as long as its limits have room. What it queues and does not save goes to the end. See [163](../163-a-stored-backlog.md).

**Cost.** A run's `discovered` lacks the backlog that it did not queue. Links that fail at the head of a backlog still cost the run that meets them its time.

**Test.** Those in `leftbehind_test.go` of `internal/faulttest`, above all `TestNewPagesDoNotWaitWhileABacklogIsLookedFor`, `TestLinksThatFailAtTheHeadOfABacklogDoNotHoldUpTheRest` and `TestARunWhoseLimitIsRaisedFillsItFromItsBacklog`.
