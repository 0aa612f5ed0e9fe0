# 4512. A divided crawl stands still for its sealing, and blames the store

Status: mended

**Found by** an independent check of sealing, which repeated [3130](3130-a-divided-crawl-waits-for-sealing.md) on three cores.

**Showed as** a crawl of 8 parts on 64 workers that saved nothing after about three minutes, while it went on fetching. Its standing said `politeness`, `cpu` or `store`, and never `sealing`.

**Cause.** A borrower that was told to hurry stored up to ten spans a second. One sealer at a time read them, each twice, and on an uneven store nearly one by one. At 50,000 unsealed spans the root adopted nothing, and did not tell its parts.

**Fix.** [Borrowers give small batches to their holder](../485-spans-follow-the-bytes.md). [Several jobs seal stretches of a crawl, and read each span once](../486-sealing-without-rounds.md). A root that still has to wait stops its parts, and they say why.

**Cost.** Up to 8 MiB of borrowers' records pass through a holder for each commit. A divided crawl has more and smaller files, and the larger ones get their MD5 and SHA-1 only at their first listing.

**Test.** The workload `many-borrowers`, `TestRecordsThatBorrowersHandInBecomeOneSpan`, `TestSealingKeepsUpWithAGiantOnAStoreThatServesOneReadAtATime`, `TestADividedCrawlsSpansAreReadOnceHoweverLargeItsFile` and `TestThePartsOfACrawlThatWaitsForSealingSaySoAndReportNoCommit`.
