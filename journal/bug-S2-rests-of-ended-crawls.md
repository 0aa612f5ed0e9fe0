# S2: deleted crawls stayed in the memory of workers and the leader for a day

**How it showed.** A tenant made and deleted crawls of 30,000 hosts with a delay of a day. At first memory grew without bound.
A bound for each tenant had since been added, but then all the tenant's crawls on that worker stood still for a day.

**Cause.** A rest is kept in case its crawl is resumed, and nothing told the gate or the worker that it never would be.
An address that the worker refused counted as a request, and earned a rest.

**Fix.**
- Once a minute, the gate asks the ledger about each crawl whose delay is over a minute. If it has ended, its rests go into a note in the ledger, at 13 bytes each, and its claims are let go within a minute, also if the worker has died.
  Notes hold up to 25,000 rests for a tenant and 500,000 in all. Beyond that the rests stay with their claims, as a suspended crawl's do.
- A claim that is released leaves no longer rest behind either. Lowering the delay just before the end used to leave the old one.
- A request that was never sent earns no rest.
- Long rests stop only those of the tenant's crawls that would make more of them.

**Tests.** `TestTheRestsOfACrawlThatHasEndedAreKeptOnlyForMinutes` and `TestLongRestsDoNotStopTheirTenantsOrdinaryCrawls` in `internal/gate`, and `TestARequestThatWasNeverSentEarnsNoRest` in `internal/partition`.

Checked independently, the first fix broke politeness. It cut those rests to a minute, so crawls with a delay of ten minutes that followed each other asked a host every two or three.
The notes mend that, also across leaders (`TestCrawlsThatFollowEachOtherRestAsOneWould` and `TestRestsThatFindNoRoomInNotesStayWithTheirClaims`).

**Cost.** Up to 7 MB in the ledger. Two messages between nodes, and the gate's notes, have a new field.
