# 630. A crawl that begins while the only renderer restarts is not rendered

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 0 of 10 scripted pictures after a renderer was away for 70 s.

**Cause.** The leader forgets its renderers after a minute, and only a crawl that has seen one warns.

**Fix.** The ledger no longer forgets that the cluster has renderers. Any length of time would only have moved the fault, since an outage looks like a removal. The operator tells them apart with `--forget-renderers`, which `fairshare up` passes when it starts no renderer.

**Cost.** After the last renderer is removed without that flag, each crawl with scripts waits `embed_wait_s` at its end, and warns.

**Test.** `TestACrawlThatBeginsWhileTheOnlyRendererIsAwayWaitsForIt` in `internal/faulttest`, and `TestOnlyTheOperatorMakesAClusterForgetItsRenderersAndOnlyUntilOneComes` in `internal/coordinator`.
