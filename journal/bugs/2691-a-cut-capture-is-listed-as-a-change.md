# 2691. A capture that was cut short, or not read, is listed as a change

Status: mended

**Found by** an independent check of changes.

**Shows as** two changes of a page that nobody has edited: one when a crawl cuts the page short or the index leaves it unread, and one when the next has it whole.

**Cause.** A version did not say that its text was incomplete, and nothing looked at a capture's `truncated`. A PDF over the limit was not even counted in `unread_pages` if its record had been compressed to less.

**Fix.** Two captures are compared as far as both go, and the rest with the last capture that has it. A segment of format 13 does not say which pages are unread, so those can still be listed.

**Test.** `TestACaptureThatWasCutShortIsComparedOnlyAsFarAsItGoes` and `TestAPageThatKillsWorkersCostsThreeOfThemAndOnlyItsOwnWords` in `internal/faulttest`, and `TestAPDFOverTheLimitIsCut` in `internal/web/pagetext`.
