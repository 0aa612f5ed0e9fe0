# 543. A chain of pages that differ only in an MD5 ends

Status: partly mended
Still wrong: A chain of pages with random ids that differ only in 32 hex digits, and do not call those a checksum, is ended as a trap after about 150, with a warning.

**Found by** an independent check of the known issues, as a lead.

**Showed as** 152 of 400 pages saved.

**Cause.** An MD5 is spelt as the ids of most sessions and requests are, so such a chain looks like one page that links to itself with a new token.

**Fix.** It counts as a number on a page that says *MD5* or *checksum*. For the rest there is no fix: a page that prints its request's id and links to itself with a new token sends the very bytes of such a chain. Only asking twice for a saved page could tell them apart, which the first promise forbids, and any bound that ends the one ends the other.

**Cost.** Such a trap is followed for 10,000 pages if it also has one of those words.

**Test.** `TestPagesThatDifferOnlyInADrawingOrAChecksumAreAllSaved` in `internal/web/novelty`. `TestPagesThatDifferOnlyInAnUnnamedMD5AreAllSaved` is expected to fail.
