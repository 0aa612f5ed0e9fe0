# 727. A crawl just after the first renderer has joined is not rendered

Status: mended

**Found by** an independent check of the clients and connectors.

**Showed as** crawls that lacked what their scripts load, if they were submitted within half a second of the line "joined the cluster".

**Cause.** The leader told workers to count on a renderer only once the ledger said so, up to half a second later. They also hear of it only with their next report.

**Fix.** A live renderer is enough. It says that it has joined only half a second after the leader has heard it, which is when the API shows it.

**Cost.** That line comes half a second later.

**Test.** `TestOnlyTheOperatorMakesAClusterForgetItsRenderersAndOnlyUntilOneComes` in `internal/coordinator` shows the first cause. None shows the second.
