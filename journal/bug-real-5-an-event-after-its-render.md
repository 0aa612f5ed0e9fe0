# An event was still being handled after its render had ended

**How it showed.** On busy cores the race detector failed `TestAHostilePageIsStoppedAndTheNextRenders/endless requests`, and the tests that ran beside it.

**The cause.** A tab that closed took its listener away, but did not wait for an event that the listener was handling. That one read the browser's connection
while the next render replaced it. It could also add to the links of a result that had been returned.

**The fix.** `devTools.listen` waits for the listener that it replaces.

**What shows it.** `TestNoEventIsStillBeingHeardOnceListeningHasEnded` failed in 100 of 100 runs without the wait.

**The cost** is one lock for each event.

**Checked independently.** The lock cannot deadlock: `listen` is called with no other lock held, and no holder of the two locks that a listener takes waits for the browser. The hostile pages passed under the race detector.
