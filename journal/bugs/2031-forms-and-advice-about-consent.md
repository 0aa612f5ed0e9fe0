# 2031. A rating form is sent as a pager, and one piece of advice cannot help

Status: open
Still wrong: Under `posts: all` with `clicks: all`, a rating form with numbered buttons is sent as if it were a pager.

**Found by** an independent check of the browser.

**Cause.** Numbered buttons look like those of a pager. A signed-in crawl accepts no notice under any setting ([1952](1952-signed-in-crawl-accepts-a-notice.md)), and the advice of `click_not_followed` did not say so.

**Fix.** The advice now says so, and names the step that helps. No fix of the rating form was attempted.

**Test.** `TestASignedInCrawlAgreesToNothingButTakesItsUsersConsent` follows that step. `TestARatingFormIsNotSentAsAPager` in `internal/renderer` is expected to fail.
