# 1875. Ordinary sites are warned of sessions

Status: mended

**Found by** an independent check of sessions and signed-in crawls.

**Showed as** `cookies_forgotten` for every page of a Django site whose front page has a form, and `same_answer` for `/a` beside `/a/`, or for the link `/login?next=PAGE` on each page.

**Cause.** A token against forged requests counted as a session, and spellings of one address as different pages.

**Fix.** Neither counts now.

**Test.** `TestASeedThatMayHaveChosenInItsSessionIsWarnedOf` in `internal/partition`, and `TestTwoEqualAnswersAreNoticedAtASiteThatGivesOutIDs` in `internal/web/novelty`.
