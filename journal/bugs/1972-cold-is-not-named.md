# 1972. A cold index is not named, and a cold crawl's text hangs

Status: mended

**Found by** an independent check.

**Showed as** "the cluster is not available" for a collection's lookups and public pages while one crawl's index was cold. The download of a cold crawl's text gave no answer within 15 s.

**Cause.** A collection's lookup hid the cause of every failure. A read of an archive repeated a cold object for several seconds, and the text waited so for one record after another.

**Fix.** The lookup passes on that an object is cold. A read tries a cold object only twice, without a pause.

**Cost.** None.

**Test.** `TestALookupSaysAtOnceWhichIndexIsCold` in `internal/archive/collection`, and `TestAReadDoesNotWaitForAColdObject` in `internal/archive`.
