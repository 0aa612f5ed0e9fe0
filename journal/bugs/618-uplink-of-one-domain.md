# 618. A cluster that knows one domain blames it for a cut uplink

Status: open
Still wrong: A cluster that has reached only one domain takes a cut of its uplink for an outage of that site, unless the worker's own machine has lost its route. `max_seconds` and `host_patience_s` then run on.

**Found by** an independent check of limits, as a lead.

**Showed as** a crawl with `max_seconds` 25 that finished with 5 of 21 pages, after its site had been unreachable for 45 s. With no route on its own machine, it saved all 21.

**Cause.** A worker believes in a cut only if two domains fail, or its own machine has no route.

**Fix.** None is possible from the errors alone. The worker sees the same errors whether the cut lies at its end or at the site's. Only a request to another party could tell them apart, and a worker contacts no host that no crawl has named.
[Believing a router that calls the site unreachable](../experiments/618-believe-a-router.patch) was tried, and the cut of the test below was then noticed. But the last router before a machine that is switched off says the same, and such a site's crawl had its clock stopped for six hours, whatever its `max_seconds`. A cut that only drops packets gives no such word at all.

**Test.** `TestAWorkerThatKnowsOneDomainNoticesACutBeyondItsOwnMachine` in `internal/worker/health` is expected to fail.
