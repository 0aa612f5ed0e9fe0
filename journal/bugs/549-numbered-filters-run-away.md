# 549. Filters that are numbered folders are followed in every order

Status: mended

**Found by** an independent check of the fix for bug 504.

**Showed as** over 150,000 URLs queued for 14 filters whose pages were all alike.

**Cause.** A link that added a number to a folder was free for five levels.

**Fix.** Such links have an allowance of their own, of 1,000 for each section, which finds pay back.

**Cost.** Such a trap takes about 1,000 requests, and took 76 at 059d430. A section with more than 1,000 numbered folders that all look alike, and nothing else before them, loses some with a warning.

**Test.** `TestFiltersThatAreNumberedFoldersEnd` in `internal/web/novelty`.
