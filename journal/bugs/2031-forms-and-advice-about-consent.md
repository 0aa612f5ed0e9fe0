# 2031. A rating form is sent as a pager, and one piece of advice cannot help

Status: mended

**Showed as:** Under `posts: all` with `clicks: all`, a rating form with numbered buttons is sent as if it were a pager.

**Found by** an independent check of the browser.

**Cause.** Numbered buttons look like those of a pager. A signed-in crawl accepts no notice under any setting ([1952](1952-signed-in-crawl-accepts-a-notice.md)), and the advice of `click_not_followed` did not say so.

**Fix.** A pager shows where the reader is, by leaving the present number out or by marking it. Numbers that run from 0 or 1 without a gap or a mark are a scale, and their form is not sent unless its field or script is named for pages. The advice of `click_not_followed` now says that a signed-in crawl accepts no notice.

**Cost.** A pager that shows neither its present page nor its purpose is not turned by its numbers.

**Test.** `TestARatingFormIsNotSentAsAPager` and `TestASignedInCrawlAgreesToNothingButTakesItsUsersConsent` in `internal/renderer`.
