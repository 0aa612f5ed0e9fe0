# H11: a sealed file that landed after its crawl had retired stayed for good

**How it showed.** A worker that is frozen or cut off can finish an upload long after another has sealed the same records. Nothing listed that file, and nothing deleted it.

**The cause.** A crawl's folder was looked at when it retired, and at most once more, 30 s later.

**The fix.** The leader goes through all folders, 5,000 objects a minute, and rests for six hours between rounds. It deletes a file only if the crawl's stored record names another at the same place (`upkeep/strays.go`).
A folder without a readable record is left alone, since it may be all that remains of a crawl.

That left a file which lands more than an hour after its crawl was *deleted*. So when the ledger forgets a deletion, the leader now leaves a tombstone: an empty object under `ended/deleted/`.
The sweep empties a folder that has one, unless the ledger or the store has the crawl again. Tombstones are deleted after 30 days, or a tenant could pile them up without bound. An upload would have to be held up for longer than that to stay.

**Tests.** `TestAFileThatLandsLongAfterItsCrawlHasRetiredIsDeleted`, `TestAFileThatLandsLongAfterItsCrawlWasDeletedIsDeleted` and `TestOldTombstonesGoAndNoneCostsACrawlThatExistsItsFiles`.

**The cost.** Five pages of a listing a minute, and a read for each crawl in them that has several files. The tombstones take one more listing a minute, and an empty object for each crawl deleted in the last 30 days.

**The sweep was checked independently,** before it had tombstones, by review of which names the sweep can delete, and by turning it off, which fails the test.

**The tombstones were too,** by review of a full store and of a restored crawl. A test fails if they are not written, if they never expire, or if the look at the record is left out.
