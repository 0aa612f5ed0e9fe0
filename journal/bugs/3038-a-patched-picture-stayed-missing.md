# 3038. A patched picture stayed missing if a link to it came first

Status: mended

**Found by** an independent check of sites, on real processes.

**Showed as** a 404 in the collection's replay, after a retry had saved the picture and listed nothing as missing. One page linked to the picture, and a later page embedded it.

**Cause.** Replay mends only an embed's error, and a record keeps only the first way to its URL.

**Fix.** A request that a replayed page makes for a file counts as one for an embed. A reader who opens the link still gets the 404 of that time.

**Cost.** None. For the collection's WACZ, see [3111](3111-a-download-keeps-the-error-of-a-linked-embed.md).

**Test.** `TestAPageGetsThePatchOfAPictureThatWasFirstMetAsALink`, in `internal/coordinator/public`.
