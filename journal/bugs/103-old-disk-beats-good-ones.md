# 103. A disk from before a restore overwrites two good ones

Status: mended

**Found by** an independent check that recorded clients' calls among faults.

**Showed as** a block and a crawl that were lost, although two disks of three had them.

**Cause.** A restore began the members' epochs at 1, so the older disk had the highest.

**Fix.** A restore begins at the Unix time in milliseconds. We did not compare the witness's epochs instead, since a disk's database can lag behind its log.

**Cost.** It needs a clock that is later than at the last restore. Restores by older releases keep their low numbers; a disk from before one can cost only unconfirmed changes.

**Test.** `TestADiskFromBeforeARestoreLosesToGoodOnes` in `internal/ledger/member`.
