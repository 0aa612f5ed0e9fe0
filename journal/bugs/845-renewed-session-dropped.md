# 845. A session that a sibling host renews is dropped

Status: mended

**Found by** an independent check of the fixes for 401 to 405.

**Showed as** 0 of 3 members' pages, without a warning.

**Cause.** No picture of another host could replace a credential.

**Fix.** One that a seed's page embeds can, with a value of the same length. Another application's namesake, or a deletion, still cannot. [488](488-picture-signs-crawl-out.md) corrects this.

**Cost.** A new id of another length is still dropped.

**Test.** `TestAPictureOfTheSiteMayRenewItsSessionButNotEndIt` in `internal/web/signin`.
