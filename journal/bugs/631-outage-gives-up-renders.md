# 631. An outage of the store gives up renders

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 0 of 20 scripted pictures after an outage longer than `embed_wait_s`.

**Cause.** The wait for a renderer went by the wall's clock.

**Fix.** It stands still in our own outages.

**Test.** `TestOnlyAnIdleWaitForARendererCountsAsOne` in `internal/partition`.
