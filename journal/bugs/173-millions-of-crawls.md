# 173. Millions of crawls meet two bounds

Status: open
Still wrong: Once `keep_days` has kept pages of two million runs, their tenant gets 429 for new crawls. The operator's WASAPI search for a part of a file's name takes 20 s with 10 million crawls.

**Found by** reading, and a benchmark of the catalog before format 9, which was not run again.

**Showed as** a search of 20 s ([entry 85](../85-the-catalog-in-segments.md)). The first has never been reached.

**Cause.** Each kept run counts 128 bytes against its tenant's 256 MiB of the ledger. A part of a name can be anywhere, so all names are read.

**Fix.** None was attempted.

**Test.** `TestRunsThatKeepDaysHasKeptLeaveTheirTenantRoomForNewCrawls` in `internal/ledger/rules` is expected to fail. No test times the search.
