# review 4: pages that lay in a gap stopped their crawl's rendering

**How it showed.** A review found it. If a page's record is damaged before it is rendered, sealing leaves a gap there, and lookups pass over gaps. Every round of that page then failed, and the holder called again each second.
A crawl has only 16 pages in hand, so 16 such pages kept all its sound ones from being rendered, until it gave them all up after `embed_wait_s`.

**The cause.** The renderer took a page that it could not find for trouble that would pass. But a job is sent only once its page is committed, and a round waits until it can see that commit.

**The fix.** Such a page is done, and counts in the warning `render_incomplete`.

**Test.** `TestAPageThatLiesInAGapIsNotTriedForEver` in `renderer`. It shows the failed round. What followed at the holder was read, and not run.

**The cost.** The page is not rendered if its object is restored later.

**Checked independently,** by review of when a job is sent, and by undoing the fix, which fails the test. A page whose object was missing, and not corrupt, still failed every round if the index had its entry.
That now counts as damage, once the reader has asked for 6 s where the record lies (`TestARecordWhoseObjectIsMissingCountsAsDamaged`).

That was checked independently too. Its test fails with the fix undone. An object that was missing for 5 s was read, and a store that failed for a minute did not count as damage.
