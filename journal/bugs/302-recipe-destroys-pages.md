# 302. The recipe for a damaged record destroys the only copy of some pages

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 0 of 21 pages in the copy of an import, and of a deduplicated crawl, after which the deletion removed the rest.

**Cause.** The guide took `warc/ID/*.warc.gz` for all of a crawl.

**Fix.** Deleting a crawl whose record is damaged gets 409 if it is an import or relies on other crawls. The answer names every folder to copy, and only `discard` goes on. Keeping the objects after a deletion was rejected, since nothing could then ever remove them. A replica now restores the record by itself.

**Cost.** One more parameter. The catalog cannot tell for a damaged record from before format 8, and so always refuses ([384](384-small-faults-of-repair.md)).

**Test.** `TestACrawlWhosePagesLieInAnotherFolderCannotBeRescuedFromItsOwn` in `internal/coordinator/upkeep`.
