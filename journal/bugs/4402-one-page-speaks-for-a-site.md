# 4402. Pages are replaced by redirects that the site never gave

Status: mended

**Found by** an independent check of the known issues.

**Showed as** seven of eight offers saved as redirects, at a site that ignores `utm_content` at `/about` and heeds it at `/offer`.

**Cause.** One page's two equal answers made a parameter idle at the whole origin. [185](../185-an-alias-needs-two-answers.md) had declined the stricter rule for its cost.

**Fix.** A parameter is idle at one page only. Different answers still make it heeded at the whole origin. Notes of format 14 that call it idle at an origin are no longer read.

**Cost.** 40 stories under 800 names take 81 requests in place of 42.

**Test.** `TestOnePageThatIgnoresAParameterDoesNotSpeakForAnother`. Three tests asserted the old rule, and now assert exactly two requests for each page: `TestPagesAreFetchedTwiceAndNotForEachSource`, `TestEachPageShowsForEachParameterWhetherItIsIdle` and `TestEachPageIsFetchedTwiceAndEachOfItsNamesHasOneRecord`.
