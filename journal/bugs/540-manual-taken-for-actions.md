# 540. A manual's page is taken for an action

Status: mended

**Found by** an independent check of ordinary sites, as a lead.

**Showed as** `/api/remove-item/` missing from a site of MkDocs, with `action_not_followed`.

**Cause.** `removeitem` counted as emptying a basket wherever it stood.

**Fix.** Like `delete-item`, it is an action only beside an id or a basket.

**Cost.** None.

**Test.** `TestAVoteIsARecordIfItsLabelIsATitleOrItsNumber` in `internal/crawl` has such pages too.
