# 2242. An address is no longer crowded while a host's last rests go on

Status: mended

**Showed as:** a second quick connection, or a ninth connection, for up to a second after a crawl had ended at a neighbour.

**Found by** an exact audit of addresses in the gate's simulation ([224](../224-lanes.md)).

**Cause.** Only hosts that somebody wanted made an address crowded. The remaining host got a plain grant, which heeds no neighbour's rests.

**Fix.** A host keeps its address crowded until the rests there are over.

**Test.** `TestAnAddressCountsAllThatHoldsItsConnections` in `internal/gate`.
