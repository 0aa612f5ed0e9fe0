# 205. Moves and deletions list the wrong embeds

Status: mended

**Found by** an independent check of the known issues.

**Showed as** hundreds of a private run's pictures that stayed public, an article that lost its picture when the later run that had fetched it moved, and an imported revisit that never replayed again once another import was deleted.

**Cause.** Needs were widened to 256 runs of offsets. The other two needs were in no head: a run has ended before it is mended, and imports come in any order.

**Fix.** Embeds' runs are never widened. The other needs are found when a crawl leaves, and recorded as loans ([133](../133-keeping-and-showing.md)). The model then found that a run noted a need for an earlier run's picture that it had only looked up, and so took that along to a public collection. It no longer does. It also found that a thinned run lent its front page's own pictures, since its listing no longer had that page.

**Cost.** An import that lends an original stays whole, and is charged, until the revisit is deleted. Moving or deleting an import reads the index of each other import of its collection. A move takes one more transaction. If a crawl of other seeds happens to fetch a picture that had failed, the picture leaves with that crawl, and later runs fetch it again.

**Test.** `TestAnArticleKeepsThePictureThatALaterRunFetchedWhereverEitherGoes`, `TestAnImportedRevisitKeepsItsOriginalAndNothingElseOfThatImportIsShown`, `TestARunTakesAlongNoPictureThatItOnlyLookedUpForAnEarlierOne` and the model, in `internal/faulttest`. `TestAnImportHasEveryCaptureOnce...` had demanded that the revisits be lost, and now demands that they replay.
