# H11: a sealed file that landed after its crawl had retired stayed for good

**How it showed.** A worker that is frozen or cut off can finish an upload long after another has sealed the same records. Nothing listed that file, and nothing deleted it.

**The cause.** A crawl's folder was looked at when it retired, and at most once more, 30 s later.

**The fix.** The leader goes through all folders, 5,000 objects a minute, and rests for six hours between rounds. It deletes a file only if the crawl's stored record names another at the same place (`upkeep/strays.go`).
A folder without a readable record is left alone, since it may be all that remains of a crawl. So a file that lands more than an hour after its crawl was *deleted* still stays, until the operator deletes that id again (`TestAFileThatLandsLongAfterItsCrawlWasDeletedIsDeleted`, expected to fail).

**Test.** `TestAFileThatLandsLongAfterItsCrawlHasRetiredIsDeleted`.

**The cost.** Five pages of a listing a minute, and a read for each crawl in them that has several files.

**Checked independently,** by review of which names the sweep can delete, and by turning it off, which fails the test.
