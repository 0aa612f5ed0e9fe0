# 2710. A host's limit is lost with the leader

Status: mended

**Found by** an independent check of rides, with real processes.

**Showed as** 50 requests in 10 s at a host whose limit of one a minute had been confirmed 10 s before. The leader had died before it could tell the worker. The limit was ignored for as long as the crawl kept the host. 76ead242 and b210c05 do the same. A ride makes it likelier, since the worker then keeps its hosts through a restart.

**Cause.** A new gate sent an order for a grant that it had inherited only if the worker said that it obeyed a cap. A worker that had never heard of the cap got none.

**Fix.** The gate also sends an order if it has a cap or a `Retry-After` for the host.

**Cost.** One order for each such grant after a change of leader.

**Test.** `TestANewGateCapsAGrantThatIsOlderThanTheHostsPolicy` in `internal/gate`.
