# 4109. All of an object's names lie on a starved disk

Status: open, but 20,000 times rarer

**Found by** an independent check of the known issues.

**Showed as** a worker that saved nothing until the disk was back, or counts that stood still for 10 s. The fault test had been changed to avoid the case ([2354](2354-needless-hedges-and-a-slow-reserve.md)).

**Cause.** An object had four names. With one disk of 12 starved, all lie on that disk for one object in 20,000.

**Fix.** An object that needs only one of its names has eight. That leaves one in 400 million. Uploading a pack again as a new object was not built: its name is in the logs and commits of all its crawls.

**Cost.** It takes eight requests in place of four to find that such an object is absent, or to delete a seed list.

**Test.** `TestSavingGoesOnWhileOneDiskOfTheStoreStarves` in `internal/faulttest` lets names fall on any disk again, and `TestAnUploadGetsPastManyStarvedNames` in `internal/store` starves the first seven. With all eight it is marked as a known bug.
