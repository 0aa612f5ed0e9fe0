# 374. What `keep_days` keeps is out of reach of the operator's tools

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a WASAPI list that was given as whole and lacked a pruned run's public article, and an alert for that run's damage which no list explained. A late backup of a deduplicated schedule likewise got revisits without their originals.

**Cause.** A pruned run counted as deleted, like one that a user has taken down. Its entry in the catalog had no files, and every route for crawls hid it.

**Fix.** The ledger tells the two apart, in `rules.State.IsPruned`. A pruned run keeps its files in the catalog until its collection is deleted. Each object that thinning makes is offered as a WARC file, with a warcinfo record before it. It has the time of the file that it replaces and a later name, so a backup of new files does not fetch it again, and a list that is under way cannot miss it.

An independent check of this fix found that a repeated import of the list doubled those captures, and that the file lacked the requests of POSTs. So its name begins with that of the file that it replaces, which an import goes by, and thinning keeps those requests.

`verify` finds such a run, and damage to its sources shows on it. While it is damaged, and once it has been verified, it can be read and deleted by its id. Otherwise a loss that cannot be mended would raise its alert for ever.

**Cost.** A backup that compares names fetches a thinned file beside the one that it has.

**What cannot be mended.** Format 8 erased what the rest would need. It blanked a pruned run's name in its record, and the WARC has only the id. The schedule's present name would be a guess, since either can be renamed. And it marked a run as pruned only in its membership, which goes with its last listed page. A run that keeps only originals is then the same as one that a user has taken down, and listing those would hand a tenant's users deleted pages. So [the operator's list has every file that is still kept](../170-unknown-means-keep.md), and `docs/limits.md` has the rest.

**Test.** Those in `prunedfiles_test.go` of `internal/faulttest`, and `TestARepeatedImportPassesOverWhatKeepDaysHasCutFromAFileThatItHas` there. Also `TestTheOperatorsBackupHasEveryFileThatIsStillKept`, and `TestWASAPIListsARunThatFormat8HasPruned` in `lab/e2e`.
