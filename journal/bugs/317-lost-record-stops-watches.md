# 317. One lost record stops every `only_new` crawl of its collection

Status: mended

**Found by** an independent check of the fix for [289](289-lookup-passes-over-lost-record.md).

**Showed as** a crawl of another site that saved nothing in 100 s.

**Cause.** A worker hears of a lost record as gRPC's `DataLoss`, which the collection's reader took for an outage.

**Fix.** The reader passes over that crawl, as at a coordinator, so its pages are fetched again.

**Cost.** None.

**Test.** `TestAWatchFetchesAgainWhatACrawlWithALostRecordHasSaved` in `internal/faulttest`.
