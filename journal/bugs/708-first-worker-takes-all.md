# 708. After a restart the first worker takes all crawls

Status: mended

**Found by** an independent check of the isolation between tenants.

**Showed as** a worker that took three times its memory, and died.

**Cause.** Room was only a cost in placement.

**Fix.** A worker takes at most 1.5 times what its memory is rated for, and twice what its slots are. None died then, but on two busy cores 800 of 1,200 crawls lost over 30 s, since the first workers still took all. So in its first 10 s a worker adopts no more than it adds to `max_running`. With twelve workers on two cores, the worst crawl then made 97% of its requests.

**Cost.** Crawls beyond that wait for a worker, or for those 10 s.

**Test.** `TestTheFirstWorkerToReturnTakesOnlyWhatItHasRoomFor` in `internal/ledger/rules`.
