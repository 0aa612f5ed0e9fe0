# S2: renaming one crawl filled every coordinator's memory

**How it showed.** Each `PATCH` of a few bytes wrote a record of 6 MB again, and raft keeps its last 5,000 entries in memory, whatever their size. A coordinator passed 2 GiB in 12 s.

**Fix.** It was mended by 6dab2e5. A list of patterns may take 64 KiB, a tenant pays for the bytes that its changes write, and a large write counts as one entry of the log for each 32 KiB.
Since [H2](bug-H2-transactions-too-large.md), a suspend or a resume does not write a large spec at all.

**Tests.** `TestLargeWritesPushEarlierOnesOutOfTheLog` in `ledger/member`, and `TestAChangeOfStateDoesNotRewriteACrawlsPatterns`.

**Cost.** Longer lists of patterns get 422.
