# 2354. Saving could still stand still for seconds while one disk starved

Status: mended

**Found by** an independent check, which repeated `TestSavingGoesOnWhileOneDiskOfTheStoreStarves`. About one run in 15 failed. No release had it.

**Showed as** a count of saved pages that stood still for 4 to 45 s.

**Cause.** There were three.
- Uploads became a little slower than the patience, and each got a hedge that lost. Those used up the budget before the patience had grown. The next upload to the starved disk then waited 5 s for each hedge.
- The look at the reserve ran inside each name's try. If one disk had both the reserve's marker and its piece, the slow look counted as a slow upload, and tripled the patience.
- All four names of an object lay on the starved disk. The design accepts that for one object in 20,000, and the test did not.

**Fix.** A name that wins although it was hedged raises the patience by half at once. The look at the reserve is made once, around all names. The test keeps an object's last alias off the disk of its own name.

**Test.** `TestUploadsThatBecomeALittleSlowerLeaveHedgesForABadDisk` in `internal/store`. The fault test passed 532 runs of single seeds with a limit of 2.5 s in place of its 4 s. Before the second fix, its seed 3 failed that within a minute in each of seven processes.
