# 377. A backup of new files misses imported ones for good

Status: mended

**Found by** an independent check of clients' records against the promises.

**Showed as** a backup that lacked 25 of 30 ARC files, after the ledger's copy could not be written for 90 s during their import. Every list had passed for whole.

**Cause.** Such a file had the time at which its worker closed it. It is listed only once that is committed and copied, which can be any time later.

**Fix.** When an import ends, all those files get the time of its end, which the ledger gives. While that end is not shown, lists do not pass for whole, as with sealed files.

**Cost.** A backup that has seen a file while its import ran is offered it once more, under the same name.

**Test.** `TestABackupOfNewFilesMissesNoImportedOneThatIsShownLate` in `internal/faulttest`.
