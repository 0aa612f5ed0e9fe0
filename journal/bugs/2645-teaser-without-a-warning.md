# 2645. A teaser or a lone notice is saved without a warning

Status: partly mended
Still wrong: A teaser is saved in silence if no sample is one, if it has over half of its page's prose, if scripts show the difference, or if the site takes no `HEAD` for a visit. A lone notice is missed if an earlier page had under twice its prose.

**Found by** an independent check.

**Showed as** 10 of 14 pages saved as their first lines, at a site that gives out a session id with every page.

**Cause.** Each page has a visitor of its own, and nothing in the answer shows that another visitor would get more.

**Fix.** A few pages are asked for twice before either answer is committed: see [500](../500-asking-twice-for-teasers.md). An earlier check by `HEAD` was taken out: see [292](../292-teasers-are-not-measured.md).

**Cost.** At a sound site with sessions, up to two pages and an eighth of the rest are asked for again, each after one or two `HEAD`s. In large crawls it is far fewer.

**Test.** `TestATeaserOrALoneNoticeWarnsAndTheAdviceGetsThePage`, `TestThePagesAfterATeaserAreWholeAndKeepTheirLanguage` and `TestASoundSiteWithSessionsGetsFewSecondRequestsAndNoWarning` in `lab/e2e`. `lab/bugs/scripts/capture/2645-a_rare_teaser.py` is expected to fail.
