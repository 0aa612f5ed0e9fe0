# 290. Deleting a signed-in crawl without its record makes its pictures public

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a members' picture that anyone could get, once the record of its deleted crawl had been put back.

**Cause.** Whether a kept crawl was signed in is noted at its deletion, from its record. The catalog later takes the secrets out of that, so nothing said it any more.

**Fix.** The change that takes them out notes it too.

**Cost.** None.

**Test.** `TestASignedInCrawlThatIsDeletedWithoutItsRecordStaysWithheld` in `internal/faulttest`.
