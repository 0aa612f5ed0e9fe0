# 242. Needs that format 8 has widened keep private pictures public

Status: mended

**Found by** reading the fix of 205, which helped only new crawls.

**Showed as** up to all of a private run's pictures staying public after the upgrade, where a later run needs every second or third of them.

**Cause.** Format 8 closed the holes between needed embeds once they lay in too many runs, and did not record that it had.

**Fix.** New needs are marked as exact. If a guest is listed for one that is not, the leader reads the texts of the crawl that has that need, and keeps the embeds whose file names occur there. It does so only if those alone are too many runs for format 8, so no need that was exact is cut. The result is a loan, which stands in place of the need for what is shown. All that the need covers is still kept.

**Cost.** Those texts are read once for each guest. In such a crawl, a picture whose name only a script makes up is no longer listed, and one with the same file name as a needed one still is. The needs of a crawl that is still running when its guest is first settled are left as they are.

**Test.** `TestTheUpgradeNarrowsTheNeedsThatFormat8HasWidened` in `lab/e2e`.
