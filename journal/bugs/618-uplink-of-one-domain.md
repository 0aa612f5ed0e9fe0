# 618. A cluster that knows one domain blames it for a cut uplink

Status: a limit

**Found by** an independent check of limits, as a lead.

**Showed as** a crawl with `max_seconds` 25 that finished with 5 of 21 pages, after its site had been unreachable for 45 s. With no route on its own machine, it saved all 21.

**Cause.** A worker believes in a cut only if two domains fail, or its own machine has no route.

**Fix.** None is possible from the errors alone. The worker sees the same errors whether the cut lies at its end or at the site's. Only a request to another party could tell them apart, and a worker contacts no host that no crawl has named.
[Believing a router that calls the site unreachable](../experiments/618-believe-a-router.patch) was tried, and a cut that a router reported was then noticed. But the last router before a machine that is switched off says the same, and such a site's crawl had its clock stopped for six hours, whatever its `max_seconds`. A cut that only drops packets gives no such word at all.
