# 413. A retry saves a stranger's 404

Status: mended

**Found by** an independent check of capture.

**Showed as** a 404 without a warning, for a file that the site shows only to visitors with the seed's cookie.

**Cause.** A retry first asks without the old crawl's ids, and a 404 did not count as a refusal.

**Fix.** It asks again with them. That answer stands if it is a page or a file, and no notice of an ended session.

**Cost.** One more request for each dead link in such a retry.

**Test.** `TestARetryKeepsAnAnswerForOldIDsOnlyIfAStrangerFaresWorse` in `internal/worker/pipeline`.
