# 632. The wait for a renderer is spent while the crawl still fetches

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 0 of 30 scripted pictures, although a renderer came 4 s after the last fetch.

**Cause.** The wait counted from the first unanswered call.

**Fix.** It adds up only while nothing else is left.

**Test.** `TestOnlyAnIdleWaitForARendererCountsAsOne` in `internal/partition`.
