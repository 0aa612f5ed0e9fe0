# S2: deleted crawls stayed in the memory of workers and the leader for a day

**How it showed.** A tenant made and deleted crawls of 30,000 hosts with a delay of a day. At first memory grew without bound.
A bound for each tenant had since been added, but then all the tenant's crawls on that worker stood still for a day.

**Cause.** A rest is kept in case its crawl is resumed, and nothing told the gate or the worker that it never would be.
An address that the worker refused counted as a request, and earned a rest.

**Fix.**
- Once a minute, the gate asks the ledger about each crawl whose delay is over a minute. If it has ended, its rests are cut to a minute, on the worker and in the gate, also if the worker has died.
- A claim that is released leaves no longer rest behind either. Lowering the delay just before the end used to leave the old one.
- A request that was never sent earns no rest.
- Long rests stop only those of the tenant's crawls that would make more of them.

**Tests.** `TestTheRestsOfACrawlThatHasEndedAreKeptOnlyForMinutes` and `TestLongRestsDoNotStopTheirTenantsOrdinaryCrawls` in `internal/gate`, and `TestARequestThatWasNeverSentEarnsNoRest` in `internal/partition`.

**Cost.** A crawl may ask a host a minute or two after another has ended there, even if both have longer delays. The operator's setting for the host still holds in full. Two messages between nodes have a new field.
