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

## Strangers' calls
Checked independently, a stranger who asked for `/openapi.json` on 1,000 connections kept users waiting for over 5 s. One who never read the answers held 8 GB of the kernel's memory, and one who asked for thousands of ranges of a dashboard's file took 1 GB of the coordinator's.
A tenant could do the same outside its own limits.

The answer to any call without a valid token or link is now paced, by address and in sum, and by its bytes. Only that answer waits, so a stranger behind the operator's proxy delays no user. The dashboard's files are served whole.
In the same flood, users' calls take 3 ms at the median, and 0.4 s at worst. **Tests:** `TestStrangersCallsArePaced`, `TestFloodOfStrangersGetsFewBytesAndDelaysNoUser` and `TestFloodOfHealthChecksIsSlowedAndNeverRefused`.
**Cost:** during a flood, the dashboard may not load for whoever shares its address, or for anyone if it comes from four addresses or more.

## Tenants that take turns
Only the tenant that got a host's latest `Retry-After` stayed away. So two tenants whose `user_agent` a site bans kept it closed, and a third made 2 requests in ten minutes.
Now all that got one of the last eight stay away too, if those followed each other closely, but only while a tenant that got none wants the host. A site that refuses everyone is treated as before.
**Test:** `TestTenantsThatTakeTurnsAtProvokingRetryAftersCannotKeepAHostClosed`. **Cost:** an honest tenant whose `Retry-After` is followed at once by another's waits that one out twice too.

## What stays open
[The promises](../docs/promises.md#what-one-tenant-can-still-do-to-another) describe each. These tests were expected to fail, and [four of the rows have been dealt with](79-five-more-bounds.md) since.

| what | why | test |
|---|---|---|
| The rate of strangers' connections | A caller is known only after its handshake, and pacing by address would hold up every user behind a proxy | `TestStrangersConnectionsArePaced` |
| A coordinator's cores | Each tenant has bounds, and their sum has none. The longest honest list needs the whole burst | `TestTenantsCannotTakeACoordinatorsCores` |
| Waits at a shared host | Politeness allows no second connection, and a `Retry-After` binds everyone | `TestNoTenantKeepsAnotherWaitingAtAHost` |
| Narrowing a widened host | A slow answer may be the site's own trouble, whoever gets it | `TestOneTenantsSlowAnswersNarrowAWidenedHostForNoOther` |
| Passing a quota | What is stored must be committed | `TestAFastTenantStopsAtItsQuota` |
| Webhooks at a bystander | Standard Webhooks has no step in which a receiver consents | `TestASiteThatForbidsUsGetsNoStreamOfWebhooks` |
| A renderer's threads, and its only browser | The first needs a cgroup, and the second another browser | `TestAPageCannotRunManyThreads`, `TestAHostilePageOnTheOnlyBrowserDelaysNoOtherTenant` |
