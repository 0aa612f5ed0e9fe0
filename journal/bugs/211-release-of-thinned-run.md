# 211. A thinned run's release cannot be changed

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** a 404 for giving or taking back the release of a signed-in run that `keep_days` had deleted, while its articles stayed in the collection.

**Cause.** The call looked only among the crawls that users still have, while public links went on asking for the release.

**Fix.** A release can be given and taken back for as long as any collection lists a part of the run.

**Cost.** None.

**Test.** `TestTheReleaseOfAPrunedRunCanBeGivenAndTakenBack` in `internal/faulttest`.
