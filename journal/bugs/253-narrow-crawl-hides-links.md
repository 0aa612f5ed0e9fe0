# 253. A page of a crawl that went less far hides what it leads to

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** a watch that never fetched the picture or the links of a page that had first been saved with the scope `page` and without embeds. An exclusion, `max_depth`, or a limit in a crawl with other seeds did the same.

**Cause.** Any good capture counted, whatever its crawl had followed from it.

**Fix.** A manifest tells workers its crawl's reach. If that falls short for every capture of a page, the page is read from the archive, and fetched again if the collection lacks something that it leads to.

**Cost.** Such a page is saved once more.

**Test.** `TestAPageOfACrawlThatWentLessFarHidesNothing` and `TestAnArticleThatMovesUpToTheFrontPageIsNotSavedAgain` in `internal/faulttest`.
