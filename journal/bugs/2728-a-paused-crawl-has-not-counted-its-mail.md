# 2728. A divided crawl that is paused has not counted the links between its parts

Status: mended

**Found by** an independent check, which ran `lab/promises` with every crawl divided into three parts. Promise 34 broke.

**Showed as** 2,320 URLs discovered where the saved pages named 3,674, without any fault. A whole crawl of the same sites showed 620 of 620. The divided crawl had also saved 1,475 pages before it paused, and the whole one 217.

**Cause.** The root pauses the crawl by its last commit, as soon as the parts' pending URLs add up to more than the limit. It is then gone, so the mail is neither delivered nor counted. After a suspension the root stays until its parts have counted.

**Fix.** The root tells its parts that the crawl is beyond the limit. They stop and count, and the root pauses the crawl by the rule with which it finishes one: all parts are done, and all mail is taken. The parts also slow down for the links in the mail now, as a whole crawl does for its unsieved links.

**Test.** `TestAPausedCrawlHasCountedTheLinksInItsMail` in `internal/partition/root`, and `TestADividedCrawlStopsItsLinksAtItsOtherLimits` in `internal/partition`.
