# P4: politeness was escaped by a final dot, and after a lost lease

**How it showed.** The operator allowed `site.test` one request in 5 s, and a crawl of `site.test.` made 172 in 21 s.
And if a worker was lost with the leader, another crawl could ask a host one minute after that worker's request, though both crawls had longer delays.

**Cause.** The gate counted hosts as they were spelt. A new gate assumed at most a minute's rest after requests that it knew nothing of.

**Fix.** The gate and `/v1/hosts` drop final dots. URLs and frontiers keep them, so a crawl can have two claims on one host, which share its connections and delay.
A setting that an earlier release stored with a dot applies to the host, unless that has one of its own, and is deleted with it.
When a crawl with a longer delay comes back to a host that was in use, the rest that it must assume now holds for the other crawls too.

**Tests.** `TestAFinalDotMakesNoOtherHost` and `TestALostRestOfOverAMinuteHoldsForOtherCrawlsToo` in `internal/gate`, and `TestHostsAreSpeltAsInURLs` in the server.

A `Retry-After` or a host's setting also used to reach a worker that was cut off from the leader 8 s late. [It now hears through another coordinator](bug-P2-late-starts.md).

**A bold crawl that had stopped** while it waited for its turn, and whose worker could not tell the gate, kept the other crawls bold: 8 connections where each wanted 1.
Only claims with open turns were probed. Now one that waits is too, if the host's limits rest on it, and its limits stop counting within a second (`TestCrawlThatStopsUnheardWhileItWaitsEmboldensNobody`).

Checked independently, a lease was ended while one crawl wanted a host in three spellings (`TestALeaseMayEndWhileATimidCrawlWantsAHostInTwoSpellings`).

**Still open**, with tests that are expected to fail. A `Retry-After` is lost if its reader dies before it can send one message (`TestRetryAfterHoldsThoughItsReaderDiesBeforeItCanTellAnybody`).
Only ten minutes' rest at every host of a dead worker could prevent that. A worker that gets no CPU cannot hang up when its lease ends, so the rest after its request can be short
(`TestARestHoldsAfterARequestThatOutlastsItsLease`). Nothing bounds how long such a request lasts, and the next holder cannot see it.

**Cost.** A worker with such a waiting claim calls the gate about twice a second. No format changed.
