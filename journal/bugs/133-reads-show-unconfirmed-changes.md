# 133. Reads show changes that are not confirmed, and may then be lost

Status: partly mended
Still wrong: While the store is away, reads show users' changes that were answered as not yet safe. If the coordinators then lose their disks, those changes are undone, and a crawl that was so deleted on a full store returns without its files. One whose deletion was confirmed can then stay charged until the crawls beside it go, if it is an import or no replica has it.

**Found by** a recorded load with old and empty disks during outages of the store, after 101 was mended.

**Showed as** names, limits and hosts that went back to an earlier value, a cancelled crawl whose counts changed, states without an event, and scheduled runs that were made twice.

**Cause.** A change is in force and shown at once, so that it works in an outage. A schedule's run was such a change too, and came back under a new id.

**Fix.** A run's id is now chosen in a transaction of its own, and the run is made only once the store has that. So none is begun in an outage, and one that a restore undoes comes back as the same crawl, under a higher fencing token. An id that follows from the due time would need no extra step, but ids must sort by the time at which crawls are made, and a run can be days late.

The rest cannot be mended. In an outage a read has three choices. It can show the change, which may be lost. It can hide it, and then calls a crawl running that has been stopped, or denies one that is fetching, although the brief wants a new crawl to start or have a visible position. Or it can fail, which breaks the same promise. The fourth way, to put no change in force without the store, would let no crawl start or stop in an outage, although there is capacity. Progress counts are not affected, since they only ever show what the store has.

A deletion on a full store is carried out before it is confirmed, since nothing else makes the room to confirm it. If the disks are lost before it has made that room, the crawl comes back without its files, and must be deleted again. To wait would keep a full store full for ever.

If the deletion was confirmed, but not the finding that no other crawl needs it, the search for its loans lacks its files after the restore. That showed twice on format 9. The search now reads from the replica what a full store cannot take back. And a crawl whose embeds have been matched once, and which only waited for running crawls, needs its files no more.

Otherwise an empty folder looks just like files that the store has lost, and that the operator may put back for a borrower ([`whilelost_test.go`](../../internal/faulttest/whilelost_test.go)). So the crawl stays until the runs that it has mended are deleted. An import stays, also beside a replica, until the imports go that have revisits without an original. A note of the finding would tell the two apart, but a full store takes none. To erase indexes last was considered, and not built: they too must go if the pages make too little room.

**Cost.** A run starts about 0.2 s later, takes one more write, and waits through an outage of the store.

**Test.** `TestARunThatARestoreUndoesComesBackAsTheSameCrawl` in `internal/ledger/witness`. `TestNoReadShowsAChangeThatARestoreUndoes` there is expected to fail. `erased_test.go` in `internal/coordinator/upkeep` has the confirmed deletions, of which `TestADeletedCrawlWithoutFilesOrAReplicaIsNoLongerCharged` is expected to fail. `TestAScheduleWaitsUntilItsLastRunIsShownAsFinished` wanted another schedule's run during the outage, and now wants it only afterwards.
