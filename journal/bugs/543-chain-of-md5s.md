# 543. A chain of pages that differ only in an MD5 ends

Status: mended

**Found by** an independent check of the known issues, as a lead.

**Showed as** 152 of 400 pages saved.

**Cause.** An MD5 is spelt as the ids of most sessions and requests are, so such a chain looks like one page that links to itself with a new token.

**Fix.** It counts as a number on a page that says *MD5* or *checksum*. Otherwise one answer cannot tell it from a request's id, but two can. So every 16th page of a barren chain with random ids is asked for twice before it is saved, if it shows such digits. Those that stay the same count as numbers, also on the pages that follow. A trap still ends after 152 pages, with 9 more requests.

**Cost.** A trap is followed for 10,000 pages if it has one of those words, or prints a digest of its own URL, since it then sends the very bytes of such a chain.

**Test.** `TestPagesThatDifferOnlyInADrawingOrAChecksumAreAllSaved` in `internal/web/novelty`, and `TestAChainOfUnnamedMD5sIsSavedAndOneOfRequestsIDsEnds` in `lab/e2e`.
