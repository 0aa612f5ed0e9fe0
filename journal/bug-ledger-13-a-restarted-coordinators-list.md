# ledger 13: a restarted coordinator's list lacked crawls that were shown as running

**How it showed.** In the recorded check, seed 9002, two crawls finished while the store was slow, so they were still shown as running. One coordinator then restarted.
It rightly said 503 when it was asked for one of them. But its list of the tenant's running crawls was empty, with a 200, while the others showed both as running for three more seconds. Nothing was lost.

**The cause.** A restarted coordinator has never seen the head that the store has. `hidesStop` is then false, so that readers of that crawl wait.
But `shownList` took that for a finish which is shown, and left the crawl out of the running ones. The list never read it, and so never waited.
`hiddenStops` made the same mistake, so that coordinator gave the crawl's place to another, and more were shown as running than `max_running` allows. Only a test has shown that.

**The fix.** Both now count such a crawl as one that may be running (`othersMayHideStop`). A crawl that stopped before a new epoch opened is not counted while that epoch waits for its first snapshot, or every finished crawl in the ledger would take a place.

**Tests.** `TestARestartedCoordinatorsListLacksNoCrawlThatIsShownAsRunning` and `TestACrawlKeepsItsPlaceAtARestartedCoordinatorUntilItIsShownAsFinished`, in `internal/ledger/witness`, fail without the fix.
`TestACrawlThatFinishedInAnEarlierEpochTakesNoPlace` fails without its exception.

**The cost.** Such a coordinator answers 503 for the list of running crawls until the store has the finish, as it does for the crawl itself.

**Checked independently,** with running cases on simulated time. The first fix counted nothing until an epoch had been witnessed, which left three holes. A fourth was beside it. Each has a test that fails without its mend.
- A crawl that finished between an epoch's first snapshot and its announcement gave its place away on every coordinator, and was then shown as running beside its successor (`TestACrawlThatFinishesBehindAnEpochsFirstSnapshotKeepsItsPlace`).
- A restarted coordinator missed a crawl that had both begun and finished in such an epoch (`TestARestartedCoordinatorCountsACrawlOfAnEpochThatIsNotWitnessed`). A stop after the epoch's opening now counts, which mends both.
- It also missed a finish that a full store lacked, once the crawl had been sealed in the new epoch (`TestARestartedCoordinatorCountsAFinishThatAFullStoreLacks`). On a full store, a finished crawl without a known witnessed head now counts.
- Its ledger refused a change because "the crawl is finished", while the others showed it as running (`TestARestartedCoordinatorRefusesNoChangeForAFinishThatIsNotShown`). The API reads the crawl first, and so hid that.

Paging, the operator's list and a restarted leader were right, for pauses too: the queue waits, and moves once the store has the stop
(`TestARestartedCoordinatorsPagesSkipNoCrawlThatIsShownAsRunning`, `TestARestartedLeaderStartsTheNextCrawlOnceAStopIsShown`). Retries, WASAPI and webhooks were only read. They use the shown state, or wait for the witness.

**What is left.** A restarted coordinator errs on the safe side. Until the store catches up, it also counts a crawl that the others show as stopped, if it has missed that crawl's witnessed head.
That can be one that was paused for a full store, or edited while paused, or finished and then sealed on a full store. So it may queue a crawl that another would start.

With or without a restart, a finished crawl that was still shown as running could be deleted, where a running one gets 409. The deletion now waits for the finish to be shown, and gets 409 if the store stalls (`TestACrawlThatIsShownAsRunningCannotBeDeleted`).
It still goes ahead if the store says that it is full (`TestACrawlWhoseFinishAFullStoreLacksCanBeDeleted`), and no fix can change that.
A full store cannot take the finish until it has room, and deleting is how it gets room. So to refuse would leave a store that this crawl has filled full for good, and to show the finish would show what the store lacks.

**Checked independently.** Two of three coordinators went on taking the store for full after the third had found room, so they still deleted such a crawl while the store later hung. They now forget it when anything is witnessed
(`TestAStoreThatWasFullOnceLetsNoRunningCrawlBeDeleted`). In simulated runs with restarts and store faults, no crawl that one coordinator had shown as finished got 409 from another.
A second check found that a refusal which arrived after another coordinator had found room still counted. It is now ignored (`TestARefusalThatComesAfterTheStoreHasRoomLetsNoRunningCrawlBeDeleted`).
A third check read that mend, and found no fault. The test fails without it.

Any other change to such a crawl gets 503 until the store has the finish, although there is a quorum. That breaks the promise that crawls can be stopped while the store is away, which is row 78 of the recorded check, and it showed in seeds 9002 and 9014
(`TestACrawlThatIsShownAsRunningCanBeStoppedWhileTheStoreIsAway`, expected to fail). The crawl fetches nothing meanwhile. Each answer that is left would be wrong. A 409 says that it has finished, which the store lacks and lost disks would undo (`TestAChangeIsNotRefusedForAFinishThatIsNotShown`).
A 200 says that it is suspended or cancelled, and yet it would be shown as finished once the store is back. Only taking the finish back would make that true, and the finish has by then released the holder and begun the last seal.

**An attempt at that was undone.** A suspend or a cancel that had waited for the store in vain took the finish back, on condition that the witness's record was unchanged. It deleted the finish's event and gave a schedule its former base, and the crawl kept its log and its lists of seeds until a finish was shown.
Much of it held. On simulated time, at 66 delays of the store, no coordinator showed a finish that was then cancelled. In 16 runs with a real worker, half of which finished at `max_pages`, the crawl was cancelled, or suspended and resumed; no page was fetched twice, and the archives had the right number.
But it brought two wrong answers in the place of a 503.
- A change that was waiting for the finish to be shown got 409, "the crawl is finished", when another change had just made the crawl suspended. That is easily mended, but not in a coordinator of ffef108, which has the same format and so may run beside a newer one.
- A leader of ffef108 reads events before it waits for the store. With its code for that, the events to be sent to a webhook were `finished` and then `cancelled`. By reading, it would also drop a closed list of seeds that the crawl needs once it is resumed.
  Not to take back a finish that has an event or unread lists mends both, but leaves those crawls with the 503.

Both were shown with that release's logic put into the new one; no two releases were run together. A whole fix needs a higher `wire.Format`, so that the whole cluster stops for the upgrade, and a waiting change that looks at the crawl's state again.

**Its schedule made the next run,** too, so that two runs were shown as running, although they never fetched at once. That run now stays due until the stop is shown, and other schedules go on
(`TestAScheduleWaitsUntilItsLastRunIsShownAsFinished`). It is late by one upload of the witness, or by the rest of an outage of the store.

**Checked independently again,** with four schedules and a queue on 400 seeds of outages, full stores, restarts and old disks. No run was made twice, and every schedule and queued crawl went on once the store was back.
One hole was left, which is older than these mends. An epoch that waited for its first snapshot gave away the places of crawls that had finished before it. If all coordinators restarted again before that snapshot, and on a full store,
those crawls were shown as running again, beside their successors, until the store had room.

**That is mended.** Until its first snapshot, an epoch's record now says up to which revision earlier epochs were witnessed, and a crawl that finished later keeps its place.
The tests are `TestAFinishThatTwoEpochsHaveNotWitnessedKeepsItsPlace` and `TestAFinishKeepsItsPlaceUntilSomeEpochHasWitnessedIt`.
The crawl that waits for that place starts after the first snapshot, and no longer before it. `WitnessRecord` has one more field, and the format's number stays, since a coordinator that ignores it behaves as before.

**A test of this fix failed by chance**, in 16 of 9,000 runs. `TestACrawlThatFinishesBehindAnEpochsFirstSnapshotKeepsItsPlace` waited for three uploads of snapshots, but counted their twins too, so one coordinator's snapshot could already have the finish.
It now waits for all three coordinators, and passed 12,000 runs. Checked independently, it is as strict as it was: with the bug put back, both forms fail 300 times in 300.
