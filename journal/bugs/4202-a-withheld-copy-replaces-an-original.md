# 4202. Deleting an import erases the originals of public revisits

Status: mended

**Found by** an independent check of what a library does with its archives.

**Showed as** a 404 for a public revisit, after the import with its original was deleted beside a withheld import of the same page.

**Cause.** A deleted crawl kept an original only if the collection had no other copy. A moved import made the same test in its new collection.

**Fix.** Neither asks about copies any more. Replay also prefers a held original that is nearer to the date that the revisit names, since a listed copy may be blocked.

**Cost.** Every deleted crawl that has a revisit's URL and content stays whole until that import is deleted.

**Test.** `TestAnImportedRevisitDoesNotCountOnAWithheldCopy` and `TestADeletedCrawlKeepsAnOriginalAlthoughAnotherHasACopy` in `internal/faulttest`.
