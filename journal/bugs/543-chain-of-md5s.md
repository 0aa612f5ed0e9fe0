# 543. A chain of pages that differ only in an MD5 ends

Status: open
Still wrong: A chain of pages with random ids that differ only in 32 hex digits is ended as a trap after about 150, with a warning.

**Found by** an independent check of the known issues, as a lead.

**Showed as** 152 of 400 pages saved.

**Cause.** An MD5 is spelt as the ids of most sessions and requests are, so such a chain looks like one page that links to itself with a new token.

**Fix.** None. Counting it as a number, as a SHA-1 is, would follow each such trap for 10,000 pages. Only asking for a page twice could tell the two apart.

**Test.** `TestPagesThatDifferOnlyInAnMD5AreAllSaved` in `internal/web/novelty` is expected to fail.
