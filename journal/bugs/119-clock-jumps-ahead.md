# 119. A clock that jumps ahead upsets schedules

Status: a limit

**Found by** a test with losses of power and clocks that jump.

**Showed as** schedules that ran early, and then not at all. By reading, `keep_days` would delete runs early too.

**Cause.** A schedule's times follow from the leader's clock.

**Fix.** Each coordinator compares its wall clock with its monotonic one. While that has jumped ahead, the leader makes and prunes no run, and lets no seed list or key expire. A jump that lasts for ten minutes is believed, since a correction looks the same. If it was wrong all the same, the leader later brings back each run that lies too far ahead, to the first time after the last run's. Runs that old disks had made again are [133](133-reads-show-unconfirmed-changes.md).

One clock that stays wrong is now outvoted. Each coordinator reads the others' once a second. Runs, pruning and expiry go by the latest time that most clocks have reached, or by the leader's own if that is earlier. None of them happens before most have been read, except after `ledger override`. If most clocks are wrong together, nothing in the cluster tells that from a correction, or from machines that were switched off for as long. After either, the runs that are due must be made, so early runs cannot be avoided.

Early deletions can. The leader notes its time in the ledger every ten minutes, and a gap of over an hour between two notes does not count towards the age of a run or of an idempotency key. So one jump brings pruning forward by an hour at most, however many clocks make it. A seed list still expires at the date that its user was told, and can be uploaded again.

A worker's jump reaches others through the times at which troubled hosts and pages are next tried. A successor waited up to five minutes for a page, fifteen for a postponed host's `Retry-After`, and for the whole jump under a delay of over a minute. It now waits no longer than that rest itself, whose length follows from the page's failures or the crawl's delay, or is stored.

**Cost.** A cluster that is switched off for over an hour prunes that much later. After a correction forwards, or a machine's sleep, runs wait for ten minutes. While only two of three coordinators answer, the earlier clock counts, so one that is behind delays runs.

**Test.** `TestRunsGoByATimeThatMostClocksHaveReached`, `TestNoRunIsMadeOrPrunedWhileTheLeadersClockHasJumpedAhead` and `TestARunThatAWrongClockHasPutFarAheadIsBroughtBack` in `internal/ledger`, with simulated clocks. `TestAnAgeCountsOnlyTheTimeThatALeaderHasSeenPass` in `internal/ledger/rules`, and `TestAClockThatIsAheadFromTheStartPrunesNoRunEarly` in `internal/faulttest`. `clocks_test.go` in `internal/partition` has those of a worker's clock.
