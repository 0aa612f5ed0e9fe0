# review 1: a retry of a large crawl that had just ended saved its pages again

**How it showed.** A review found it. A retry follows only links to what the old crawl lacks, but until that crawl was sealed it could take all the unsealed pages for new.

**The cause.** A lookup leaves out the unsealed records if their entries would take more than an eighth of the worker's index cache, or if the tenant has read that much in the last 5 s.
That suits deduplication, which then stores a page in full. A retry got the same "not found", and nothing told it that the answer was partial.

**The fix.** Such a lookup is not sure (`Earlier.TryHas`), and the retry waits and asks again. The old crawl has ended, so its sealing is due already.

**Test.** `TestARetryFindsPagesThatAreTooManyToLookUpBeforeTheyAreSealed` in `archive/export`.

**The cost.** Such a retry follows no link until the old crawl is sealed, and for up to 15 s longer.

**Checked independently,** by review, and by undoing the fix, which fails the test.
