# 1910. Most rendered crawls warned `not_rendered`

Status: mended

**Found by** an independent check, before any release had it.

**Showed as** a warning on crawls that lacked nothing, of every page that `render: auto` had passed over.

**Cause.** The first fix of bug [669](669-new-holder-forgets-passed-pages.md) warned at once, so that a new holder would have nothing to remember.

**Fix.** The warning again waits until a later page of the class loads something new, and the log has the class ([entry 166](../166-limits-stop-only-links.md)).

**Test.** `TestAutoRendersOnlyWhereThatMayFindSomething`, `TestANewHolderDoesNotWarnOfLookAlikesIfOnlyPagesWithAGalleryLoadMore` and `TestACancelWouldNotWarnOfWaitingPagesThatAreAboutToBePassedOver` in `internal/partition`.
