# 315. A full replica loses records that it had

Status: partly mended
Still wrong: If the store loses a record of which a lagging replica has only an earlier version, its metadata goes back to that. A deleted crawl that has been thinned since does not come back, and pages that need it answer 503 without a warning.

**Found by** an independent check of the operator's tools.

**Showed as** 503 for four untouched crawls, after a fifth had been renamed while the replica was full, and the store had then lost their segment.

**Cause.** `update` in `catalog/mirror.go` deletes a replaced segment whether or not its successor has arrived.

**Fix.** The replica keeps a segment until it has a sound copy of each that now holds one of its crawls. If such a successor is lost on both sides, the leader makes its records again from the earlier ones, with the names and collections that the index has (`catalog/fallback.go`).

Two things that never reached the replica cannot come back from it. One is a change of metadata, so the log names the crawls. The other is the list of files of a deleted crawl that has been thinned since. That stays damaged, since with its earlier list its present files would be deleted as strays.

**Cost.** A deleted crawl's record stays in a replica for as long as that is behind. The leader lists both sides' segments once more, about each minute.

**Test.** `TestAFullReplicaRestoresARecordThatHasChangedSinceItsCopy` and `TestADeletedCrawlGetsAnEarlierRecordUnlessItHasBeenThinnedSince` in `internal/coordinator/upkeep`. The second case of the latter is expected to fail.
