# 4207. A replica with versions or Object Lock stops for good after some weeks

Status: mended

**Found by** an independent check of operating.

**Showed as** "list serves/baton/: the store did not answer in time" on MinIO, once the bucket had the deleted batons of 30 days. Nothing was copied, erased or repaired any more.

**Cause.** A bucket with versions keeps each deleted key, and steps over those when it lists. The baton made 8,640 a day in one folder, and was listed from its start. Replaced records and backlogs do the same more slowly.

**Fix.** Batons lie in a folder for each eight hours. The replica's other folders are listed by their versions, whose pages come in bounded time. See [journal 442](../442-deleted-keys-in-a-replica.md).

**Cost.** One more listing for each check of the baton. With 900,000 deleted records and backlogs on MinIO, a new leader showed a lag for 144 s, on a shared machine. It copied new ones meanwhile.

**Test.** `TestABatonOutlastsYearsInABucketWithVersions`, `TestABatonOfFormat14IsFoundAmongDeletedKeys` and `TestAListingAmongVersionsHasTheSameObjects` in `internal/store`. The last needs a real bucket.
