# 315. A full replica loses records that it had

Status: open
Still wrong: A full replica loses its copy of ended crawls' records when one of those changes. Its lag shows that.

**Found by** an independent check of the operator's tools.

**Showed as** 503 for four untouched crawls, after a fifth had been renamed while the replica was full, and the store had then lost their segment.

**Cause.** `update` in `catalog/mirror.go` deletes a replaced segment whether or not its successor has arrived.

**Fix.** None has been tried.

**Test.** `lab/bugs/scripts/clients/315-full_replica_drops_records.py` is expected to fail.
