# 913. The dashboard says what is not so

Status: mended

**Found by** an independent check of the dashboard.

**Showed as** *Delete* speaking of "0 pages" for the only copy, and not of cited links; "Becomes public again" while a second block remained; saved seeds counted as failed; and *View* opening the https address of a site that has only http.

**Cause.** Each dialog words its claim from one resource's fields.

**Fix.** *View* and *Share* look up the capture of a seed without a scheme, and are offered for a retry that saved nothing. *Schedule* keeps a crawl's metadata. A scheme that was not needed is counted as `other_scheme`, which the dashboard does not call failed, and no retry asks for. *Delete* speaks of cited links, and of the pages that a retry holds. *Go back* ends a change that has no answer, and says that it may have been made. *Lift*, *Cite…* and *Share* list the site's blocks. A public link's header says when a page is missing or blocked. Titles in other scripts get distinct names, a search ignores a scheme and `www.`, and a collection's pages follow its crawls.

**Cost.** `progress.failed` and a report's tables still include `other_scheme`, so that the counts add up. The dashboard names the blocks of a capture's site, and does not say which of them covers it.

**Test.** Those of `truth_test.go`, and `TestTheTutorialWorksAsWritten`, in `internal/coordinator/dashboard`.

These browser tests take the steps of the check's numbered finds. Each fails at 059d430, but for `TestASiteWithOnlyHTTPIsSharedThere`, which passes, and the tutorial's, which was not run there.

| find | steps | test |
|---|---|---|
| 2 | a cited link is blocked, or the operator blocks a tenant's page | `TestTheOperatorsBlockTakesATenantsPageDownOrIsRefused` |
| 5 | a site with only http is viewed or shared | `TestASiteWithOnlyHTTPIsViewedThereAndItsUnsentSessionIsWarnedOf`, `TestASiteWithOnlyHTTPIsSharedThere` |
| 6 | it has a session | the first of those |
| 8 | a public crawl is deleted | `TestDeletingAPublicCrawlWarnsOfCitedLinks` |
| 9 | listed seeds lack a scheme | `TestAListedSeedWithoutASchemeIsNoFailureAndStaysBare` |
| 10 | a retry has saved nothing, and its crawl is deleted | `TestARetryShowsThePagesOfItsDeletedCrawl` |
| 12 | a reader follows a link to a missing or a blocked page | `TestTheTutorialWorksAsWritten` |
| 13 | one of two blocks is lifted, or a blocked capture is cited | `TestCitingABlockedCaptureAndLiftingOneOfTwoBlocksSaySo` |
| 15 | *Go back* follows a deletion without an answer | `TestGoingBackEndsADeletionThatHasNoAnswer` |
| smaller | names, units and the API's words; stale pages; the public search | `TestNamesAndComplaintsSuitAnyLanguageAndUnit`, `TestACollectionsPagesFollowItsCrawls`, `TestThePublicFindsASiteUnderAnySpelling` |
