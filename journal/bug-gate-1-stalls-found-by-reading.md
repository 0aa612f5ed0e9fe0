# gate-1: four ways to stall a crawl, a host or the gate

All were found by reading, and each was then shown by a test in `internal/gate`, except the last, whose test shows only the mended index.

| how it showed | cause | fix | test |
|---|---|---|---|
| A crawl never got another turn at a shared host | It was given a ticket while the host's address was being listed in the ledger, could not use it, and so stayed away. Only a further ticket could have told it that the address was counted | A crawl that is away comes back whether or not its address is counted | `TestATicketThatLapsesWhileTheAddressIsBeingListedStallsNobody` |
| After a panic in a partition, nobody could have its host for as long as the worker's lease lasted | The turn that it had taken was never ended | Closing a table ends its turns, with a rest | `TestClosingATableFreesAHostWhoseTurnWasNeverEnded` |
| A report with a negative count made the gate panic half way through a change | Counts were believed | They are at least zero | `TestAReportWithNegativeCountsHarmsNoOtherCrawl` |
| A crawl with a long delay leaves a table at each suspension, and each of its claims walked them all, under the gate's lock | Claims were found through their tables | A claim knows its crawl's other claims on that host | `TestAClaimMeetsOnlyItsCrawlsOtherClaimsOnTheSameHost` |

**Cost.** About 100 bytes for each claim at the leader.

## A later fix: a closed table kept a cap that had been lifted
**How it showed.** In seeds 1709 and 2151 of 8,000, `TestNoCrawlStallsWhenDelaysAndSettingsChangeAmongFaults` found a closed table that a worker and the gate still kept, for an operator's delay of three hours that no longer applied. No crawl stalled.

**Cause.** A new gate puts off its orders to the holder of a grant until it has heard from every lease. It then sends them only to claims that may be using the host, and a table that had closed meanwhile was not among those.

**Fix.** A capped claim that gives up its grant while its order is put off gets an order at once. **Test:** `TestAClosedTableHearsThatAnEarlierGatesCapIsGone`. **Cost:** that one order.

Checked independently, that test and both seeds fail without the fix and pass with it. The extra order lends nothing, and is sent once. The storms of changes passed with 2,000 seeds, and those of politeness with 1,600.
