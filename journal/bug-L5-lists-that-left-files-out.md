# L5: WASAPI's lists silently left files out

**How it showed.** A backup that followed `next` missed files if a crawl was deleted meanwhile, or if a second coordinator held an older list.
A crawl whose stored record was damaged or missing was left out without a word. It could not be deleted, and a missing one was a 404.

**The cause.** Pages were offsets into whichever list the coordinator had made last. A retired crawl's record, its mark in its tenant's list, and a volume's list of files were each one object.

**The fix.** `next` has a cursor with the last file and a random name for the walk, and a coordinator uses only a list that it made for that walk.
Each of those objects has a spare, and lists take in both, so one lost object costs nothing. If both copies of a record are gone, the crawl is known as damaged by what else it left, and can be deleted.
WASAPI then lists all other files, and its last `next` is an error. A field alone would not do, since WASAPI's clients do not know it.

**Tests.** `TestAWalkYieldsEveryFileThatWasThereAllAlongOnce`, `TestWASAPIsNextPageIsNotShiftedByADeletion`, `TestNoOneObjectCostsAnEndedCrawlItsPlaceInAListOrItsOtherFiles`,
`TestACrawlWithoutAReadableRecordIsKnownAsDamagedAndCanBeDeleted`, and `TestContractOfDamage/its_record`.

**The cost.** With [H8](bug-H8-wasapi-and-sealed-files.md), a retired crawl is six small objects where it was two, and a list of old crawls takes twice the listings. A page that is asked for by number alone makes its list afresh.
Crawls that an older release retired have no spares.

**Checked independently,** with clients that count pages and with the operator's token, which found two more holes. The page after the last, asked for by number, was empty although files were lacking, and its `next` never null; it is now the same error.
And the operator's WASAPI left out a crawl whose record was missing. A list that reads all crawls now lists the tenants' marks too, at two listings for each 1,000 crawls.

**The operator's `GET /v1/crawls`** still left out a crawl whose record was missing, since that list was the records themselves. To merge all tenants' lists for each page would take thousands of listings.
So a retiring crawl now leaves an empty mark under `ended/everyone/` too, and the list takes in both. Each new leader goes once through the tenants' marks, and adds one for each crawl of an older release, even if its record is gone by then.
Until it has come to such a crawl, at a small read and two writes for each, the list is as it was.
The tests are `TestTheOperatorsListOfCrawlsNamesOneWhoseRecordIsMissing` and `TestTheOperatorsListNamesAnOlderReleasesCrawlWhoseRecordIsMissing`.
It costs a seventh object for each retired crawl, six listings in place of four for a page of the operator's that reaches the store, and in each term two listings in the background for each 1,000 retired crawls.

**Checked independently,** with an upgrade from f72ae09 on Ceph and on a folder, and with a slow store. The leader's pass trusted a listing of any age, and its writes had no time limit, but the ledger remembers a deletion for only an hour.
So a crawl that was deleted during a slow pass came back as a damaged one, in its tenant's list too. The pass now looks for each mark again, and gives each crawl a minute (`TestAnOlderReleasesCrawlThatIsDeletedDuringASlowPassStaysDeleted`).

That fix was checked independently, by reading, for a deletion before, between and after the pass's calls. Marks that land late are removed when the deletion expires, since its objects are then deleted once more. No defect was found.
Its test fails with the fix undone. In 100 simulated runs with slow calls, lost answers and new leaders, no deleted crawl came back, and no other lacked its mark.
