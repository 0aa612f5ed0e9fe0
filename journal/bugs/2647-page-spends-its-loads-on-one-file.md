# 2647. A page spends all its loads on a file that is being tried again

Status: mended

**Found by** an independent check, when `TestNothingIsLostIfRenderersOrHoldersAreKilledWhilePagesWait` failed for seed 2 in 3 of 119 runs.

**Showed as** `render_incomplete` after twelve loads within four seconds. The page did not wait for its file any longer, so it lacked whatever its scripts would have made of the file.

**Cause.** A page's file had failed once, so the holder told the waiting page to go on without it. The load was lost before it could, most likely to an eviction. The job then began a new load, which waited for the same file, and got the same answer. Each round counted as a load that had come no further.

**Fix.** A new load does not wait for a file that its job names as missed and no longer as awaited. It runs to its end, and the page is loaded again once the file has come.

**Test.** `TestALoadDoesNotWaitAgainForAFileThatItWasToGoWithout` in `internal/renderer`. The fault test then passed over 140 times in a row.
