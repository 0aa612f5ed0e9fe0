# 2080. A webhook counts the events of unconfirmed changes

Status: mended

**Found by** an independent check.

**Showed as** a 200 with `"pending": 1` after a cancel that had got 503, because the store was away. The event was not sent early.

**Cause.** A read of webhooks waited only for changes to webhooks, but changes to crawls make the events.

**Fix.** Such a read also waits for changes to the tenant's crawls.

**Cost.** While the store lacks any change to a tenant's crawls, that tenant's reads of webhooks get 503, with the answer in `result`. So does the operator's list of all webhooks.

**Test.** `TestAWebhooksCountWaitsForTheChangesThatMadeItsEvents` in `internal/coordinator/server`.
