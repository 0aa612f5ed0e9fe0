# S5: attacks by one tenant with default settings

All but one of these attacks had been mended by [the bounds on tenants](33-no-tenant-can-hurt-another.md). That one was a hundred crawls of 45,000 seeds each, with a delay of a minute.
Another tenant's crawl then had 10 of the 16 slots that it was owed.

Such crawls report far less demand than they have, so the leader took their demand for met. A crawl like that gets twice its booking as its rate, because it should never wait, and is not expected to use it.
These did. The rates on a worker of 64 slots came to about 140, and every bucket was filled at half its pace.

A flow that is in debt is now poured by its booking, and only a little more (`Flow.earning`). A polite crawl keeps its credit, and so its higher rate.
The victim then holds its 16 slots. With the whole attack, its sites and the cluster on four cores, it saves 71 of its 80 pages a second, where it saved 50.

**Test:** `TestCrawlsThatUnderstateTheirDemandLeaveANeighbourItsBooking`. **Cost:** on a full worker, a crawl that understates its demand waits for the leader to correct that.

## Two more ways at the API
| how it showed | fix | test |
|---|---|---|
| Lists of ended crawls, and calls for ids that never were, made reads of the store that nothing bounded | Each tenant gets 2,000 such reads a second, and may save up 50,000 | `TestReadsOfEndedCrawlsArePacedForEachTenant` |
| One tenant's ended crawls pushed all others' out of a coordinator's memory, so their lists needed the store | The tenant that takes most loses its oldest | `TestOneTenantsCrawlsPushNoOthersOutOfMemory` |

**Still open:** nothing bounds the rate of strangers' calls (`TestStrangersCallsArePaced`). A caller is known only once its call has been read, which is most of the cost.
Pacing by address would let one stranger behind the operator's proxy hold up every user's new connections.
