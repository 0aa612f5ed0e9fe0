# 5223. `window.open` with the target `_self` does nothing

Status: mended

**Found by** an independent check of the fixes to capture.

**Showed as** a route that was never run.

**Cause.** The stand-in of 4409 ignored the target.

**Fix.** Any target but a new window goes to the browser's own `open`.

**Cost.** None.

**Test.** `TestACrawlGetsWhatAReaderCanReach`.
