# 2794. A part's last report can be lost without any fault

Status: mended

**Found by** an independent check, which repeated the tests of divided crawls.

**Showed as** a cancel that took over 4 s, or that left `discovered` one too low, in 5 of 25 runs of one seed.

**Cause.** The news that a part is released can overtake the answer to its last commit. That news ended the wait for the answer, so the holder sent the root no last report. The root waited for the silent part, and then stopped without that commit.

**Fix.** The last commit of a part that is to stop waits up to a second longer for its answer. 51 runs of that seed then passed.

**Test.** `TestACancelledDividedCrawlHasCountedTheLinksInItsMail` in `internal/faulttest`, with its seed 2 repeated.
