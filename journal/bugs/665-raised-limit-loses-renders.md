# 665. Raising `max_pages` just as it is reached leaves pages unrendered

Status: mended

**Found by** an independent check that recorded clients' calls, as a lead.

**Showed as** `not_rendered` on a crawl that went on to its end, without what those pages' scripts load.

**Cause.** The last commit emptied the queue of renders. The ledger keeps such a commit even if a change has overtaken its finish.

**Fix.** The queue stays. Its warning is part of the conclusion, which counts only if the crawl does finish.

**Cost.** None.

**Test.** `TestPagesKeepTheirRendersIfMaxPagesIsRaisedJustAsItIsReached` in `internal/partition`.
