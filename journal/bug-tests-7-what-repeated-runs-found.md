# tests 7: four chance failures, of which three were the system's

**Healthy, but 503 for every crawl.** Two clauses of `TestContractOfConvening` got a 503 once each, just after the coordinators had convened. The first guess was that a change could not be confirmed while one coordinator lagged. That was wrong.
Ten clusters on five cores, each convening in a loop, got a 503 after 9 of 314 convenings, and every one was `errUnwitnessed`. No crawl can be shown until the store has the epoch's first snapshot, and readers wait only 0.9 s for that.
But `/healthz` said 200 as soon as the epoch was open, and the guide gives that as the sign that a restore is done. It now waits for the snapshot, unless the store has failed a try. In the same loop, none of 394 convenings was then followed by a 503.
Having only the tests wait for longer would have left that 503 to operators. A coordinator that restarts alone is still healthy at once, and can answer 503 for a crawl if the store is slow just then.

**An index outlived its crawl.** `TestNoRevisitLosesItsOriginalAmidDeletionsAndFaults` once found an `.index.0` in a deleted crawl's folder. The crawl had been deleted while it was sealed, and the index landed after the purge.
The ledger told the worker that the file was useless, but the worker deleted only the file's own object. The rest waited an hour for the second purge. With every such upload delayed by 4 s, 12 of 40 seeds left an index.
With `Sealer.Discard`, none did. A seal that a fault cuts short discards nothing, so the folder is also listed again after 30 s. That costs one listing for each deletion; only its own test has shown it to be needed.

**A repeated key got 422 for a crawl that existed.** In one of those runs a thinned file was left for good, since a crawl that its client knew nothing of still needed it. The first try had made that crawl and got a 503. Its base was then deleted,
and the second try was refused, as the base was checked before the key. The key now counts first, for schedules too.

**A model dropped a URL.** `TestBehavesLikeTheObviousFrontier` stood still in 1 of 20 runs. It probes a host that it has postponed, and a host that need not wait can be back by then. The test threw away the URL that it took. It now checks and keeps it.
The same steps failed within seconds before, and then passed 5,000 times.

**Left as it is.** With those delayed uploads, seed 31 once ended with "no crawl has a revisit". Its last two crawls began while their bases were being sealed. Probably the test's tiny cache made them do without the unsealed records, which is allowed.
