# 5163. The operator's seed list holds up every tenant's reads

Status: mended

**Found by** an independent check of the changes in [410](../410-answers-wait-for-their-tenant.md), before their release.

**Showed as** 503 for all tenants' lists after the operator's own upload in an outage.

**Cause.** One step wrote only its key. An operator's change that named no tenant counted for all.

**Fix.** It counts for all only if it writes a kind of key of which nothing is known.

**Cost.** None.

**Test.** `TestNoAnswerShowsAChangeThatTheStoreLacks` in `internal/coordinator/server`.
