# 546. A signed-in crawl empties its user's basket

Status: mended

**Found by** an independent check of the fix for bug 540.

**Showed as** 5 of 5 links such as `/cart?removeitem=mug` being followed.

**Cause.** `removeitem` counted only beside a numeric id.

**Fix.** It is an action again wherever it stands. The one exception is the end of a path without a query, an id or a basket, in a crawl that is not signed in. Any word that changes a record now counts at or under a basket, whatever the item is called.

**Cost.** A signed-in crawl leaves out a manual's `/api/remove-item/`, and warns.

**Test.** `TestNoItemIsRemovedWhateverItIsCalled` in `internal/crawl`.
