# ledger 9: coordinators that had been replaced served on while they were idle

**How it showed.** After a second set had taken over the store, the first showed its old counts and states for as long as nothing changed in it.

**Cause.** A set learnt that its epoch was closed only when it stored changes.

**Fix.** An idle coordinator asks the store every five seconds. Until then it can still give an old answer (`TestASetThatHasBeenReplacedShowsNothingStale`, expected to fail).

**Test.** `TestAnOldSetStopsAlthoughItHasNothingToWrite`.

**Cost.** Two small reads for each idle coordinator in five seconds.
