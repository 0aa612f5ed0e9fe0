# ledger 9: coordinators that had been replaced served on while they were idle

**How it showed.** After a second set had taken over the store, the first showed its old counts and states for as long as nothing changed in it.

**Cause.** A set learnt that its epoch was closed only when it stored changes.

**Fix.** An idle coordinator asks the store every second, and knows within two. A set that restores the ledger serves only 2.5 s after it has closed the old epoch, so the old set has stopped by then.
At first the check came every five seconds and nobody waited for it, which left up to ten seconds of old answers.

**What stays.** The store is all that the two sets share. To a set that is cut from it, being replaced looks exactly like an outage of the store, in which it has promised to answer with the last counts.
So no fix can keep both promises (`TestASetThatWasReplacedWhileItWasCutFromTheStoreShowsNothingStale`, expected to fail).
A set that begins on up-to-date copies of the disks does not wait, since it cannot tell itself from the same set after a restart, and each of those would take 2.5 s longer (`TestASetThatWasReplacedFromCopiesOfItsDisksShowsNothingStale`, expected to fail).
We tried that wait at every convening but the first. The test then passed. But sound coordinators served only after 2.6 s and 3.0 s, where a start is due within two,
and `TestCoordinatorsConveneWhileTheStoreLosesSomeAnswers` and `TestACoordinatorThatCannotWriteToTheStoreServesSoonAfterTheOthers` failed. It was not kept.

**Tests.** `TestAnOldSetStopsAlthoughItHasNothingToWrite` and `TestASetThatHasBeenReplacedShowsNothingStale`.

**Cost.** Two small reads for each idle coordinator each second. A restore already waited 3 s for leases, so it takes longer only if closing the old epoch took over half a second.

**Checked independently,** on a simulated clock. Under a store that failed, hung and came back at random, no sound set refused or delayed a read. No replaced set gave an old answer while its store took up to 450 ms.
A restore that has had to wait for the store serves 2.5 s later than it did, and one whose store takes 200 ms for each call 1.5 s later. A start on up-to-date disks takes no longer.
The tests above passed without the new wait, since the one for leases hid it. `TestASetThatReachesTheStoreLateStillWaitsForTheOneThatItReplaces` does not.
