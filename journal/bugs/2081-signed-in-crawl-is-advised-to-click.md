# 2081. A signed-in crawl is advised to set `clicks: all` for a notice

Status: mended

**Found by** an independent check.

**Showed as** the warning `click_not_followed` for the button of a notice about cookies. Its only advice was `clicks: all`, under which a signed-in crawl still agrees to nothing.

**Cause.** The advice was the same for all crawls.

**Fix.** For a signed-in crawl, the advice adds that no setting of `clicks` helps with a notice, and that the user can agree in their own browser. The warning itself stays, because a page that is not taken for a wall has no other warning.

**Test.** `TestASignedInCrawlAgreesToNothingButTakesItsUsersConsent` in `internal/renderer`, which also follows that advice.
