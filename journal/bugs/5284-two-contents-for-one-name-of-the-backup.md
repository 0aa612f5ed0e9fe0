# 5284. An object of the ledger's backup can be written with two contents

Status: mended

**Found by** a storm of faults in the simulation, once. It is the likeliest cause of a crash of `TestPromisesHoldThroughAStormOfFaults` in CI, whose output was not kept. 450 more runs of that test did not repeat it.

**Showed as** `panic: storetest: ….changes.twin written with two contents`. A real store keeps either content, and both restore the same ledger.

**Cause.** The second copy's changes are joined under a name that began where the first of them began. A later one can begin earlier, if a slow coordinator stored it. So what was joined depended on which objects a listing had shown.

**Fix.** The name begins where the earliest of them begins. Its content is then exactly what changed in its range, whoever writes it.

**Cost.** None.

**Test.** `TestAJoinedObjectHasTheSameContentWhicheverObjectsItWasMadeFrom` in `ledger/backup`.
