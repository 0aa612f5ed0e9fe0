# 133. Reads show changes that are not confirmed, and may then be lost

Status: mended

**Found by** a recorded load with old and empty disks during outages of the store, after 101 was mended.

**Showed as** names, limits and hosts that went back to an earlier value, a cancelled crawl whose counts changed, states without an event, and scheduled runs that were made twice.

**Cause.** A change is in force and shown at once, so that it works in an outage. A schedule's run was such a change too, and came back under a new id.

**Fix.** A run's id is now chosen in a transaction of its own, and the run is made only once the store has that. So none is begun in an outage, and one that a restore undoes comes back as the same crawl, under a higher fencing token. An id that follows from the due time would need no extra step, but ids must sort by the time at which crawls are made, and a run can be days late.

A read that shows an unconfirmed change now waits for the store, and is otherwise answered as that change was: with a 503 that has the answer as its result. See [171](../171-a-lease-from-the-store.md). What follows about full stores is [a limit](../../docs/limits.md#stored-data).

A deletion on a full store is carried out before it is confirmed, since nothing else makes the room to confirm it. If the disks are lost before it has made that room, the crawl comes back without its files, and must be deleted again. To wait would keep a full store full for ever.

If the deletion was confirmed, but not the finding that no other crawl needs it, the search for its loans lacks its files after the restore. That showed twice on format 9. The search now reads from the replica what a full store cannot take back. And a crawl whose embeds have been matched once, and which only waited for running crawls, needs its files no more.

Otherwise an empty folder looks just like files that the store has lost, and that the operator may put back for a borrower ([`whilelost_test.go`](../../internal/faulttest/whilelost_test.go)). So the crawl stays until the runs that it has mended are deleted. An import stays, also beside a replica, until the imports go that have revisits without an original. A note of the finding would tell the two apart, but a full store takes none. To erase indexes last was considered, and not built: they too must go if the pages make too little room.

**Cost.** A run starts about 0.2 s later, takes one more write, and waits through an outage of the store.

**Test.** `TestARunThatARestoreUndoesComesBackAsTheSameCrawl` in `internal/ledger/witness`. `TestAReadWaitsForTheChangesThatItShowsAndForNoOthers` in `internal/coordinator/server`. `erased_test.go` in `internal/coordinator/upkeep` has the confirmed deletions. `TestAScheduleWaitsUntilItsLastRunIsShownAsFinished` wanted another schedule's run during the outage, and now wants it only afterwards.
