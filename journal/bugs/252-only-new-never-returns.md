# 252. `only_new` never returns to a passing redirect, or to a skipped page's feed

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** articles that got a 302 to `/login` or `/maintenance` once and were never saved, and a feed on an inner page that was read only once.

**Cause.** Both are fetched again whenever a run meets them, but no run meets what lies behind a skipped page. Only errors were leftovers.

**Fix.** Temporary redirects and notices get the tries of a failure, unless the redirect has led to a whole file that is no page. Each run reads the feeds that recent ones found on inner pages. See [150](../150-when-a-page-is-done.md).

**Cost.** A link that always answers 302 with a page is asked for twelve more times. Each such feed costs a request in every run.

**Test.** `TestWhatWasAnsweredWithADetourIsAskedForAgain` and `TestTheFeedOfASkippedPageIsReadWhileThatIsLinked` in `internal/faulttest`.
