# gate-1: four ways to stall a crawl, a host or the gate

All were found by reading, and each was then shown by a test in `internal/gate`, except the last, whose test shows only the mended index.

| how it showed | cause | fix | test |
|---|---|---|---|
| A crawl never got another turn at a shared host | It was given a ticket while the host's address was being listed in the ledger, could not use it, and so stayed away. Only a further ticket could have told it that the address was counted | A crawl that is away comes back whether or not its address is counted | `TestATicketThatLapsesWhileTheAddressIsBeingListedStallsNobody` |
| After a panic in a partition, nobody could have its host for as long as the worker's lease lasted | The turn that it had taken was never ended | Closing a table ends its turns, with a rest | `TestClosingATableFreesAHostWhoseTurnWasNeverEnded` |
| A report with a negative count made the gate panic half way through a change | Counts were believed | They are at least zero | `TestAReportWithNegativeCountsHarmsNoOtherCrawl` |
| A crawl with a long delay leaves a table at each suspension, and each of its claims walked them all, under the gate's lock | Claims were found through their tables | A claim knows its crawl's other claims on that host | `TestAClaimMeetsOnlyItsCrawlsOtherClaimsOnTheSameHost` |

**Cost.** About 100 bytes for each claim at the leader.
