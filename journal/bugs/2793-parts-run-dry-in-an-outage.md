# 2793. A divided crawl runs dry while the store or the coordinators are away

Status: open
Still wrong: During an outage each part fetches only the URLs that it has or finds itself, and only as many as it has been granted of `max_pages`. The crawl can then stand still with work pending.

**Found by** the fault tests with `FAIRSHARE_PARTS=3`. The tests that failed had been kept to whole crawls.

**Showed as** pauses of 2 to 4 s in five of eight restarts of the coordinators, for a young crawl in five parts. Undivided, it never paused for over a second. With the store away for 12 s it paused for 9 s, and undivided for 4 s (one run each). With `FAIRSHARE_PARTS=3`, one seed of `TestARideEndsIfTheCoordinatorsStayAway` failed in 7 of 30 runs, and either seed can. The reason is the same: the requests dwindle from 33 a second to none within 8 to 12 s, with pages still to find, and that test wants some after 10 s. Undivided, the rate held to the end in 16 of 16 runs.

**Cause.** Only commits carry mail and grants, so that no part acts on what a crash can undo. A crawl that is large enough to be divided has long queues in each part, so `max_pages` is the likelier cause there: a grant lasts for about 4 s.

**Fix.** None was attempted. Longer grants would help with `max_pages`.

**Test.** `TestADividedCrawlGoesOnWhileTheCoordinatorsRestart` in `internal/faulttest` is expected to fail.
