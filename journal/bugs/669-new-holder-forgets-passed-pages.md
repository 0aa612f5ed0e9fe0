# 669. A new holder forgets the pages that were passed over

Status: mended

**Found by** an independent reading of the code.

**Showed as** a test's crawl that lost its holder, and ended with unrendered pages and no warning. It was not tried with real processes.

**Cause.** A class of pages counts those that it has passed over, and warns once a sample finds something. Classes are not committed.

**Fix.** The log has each class that has passed pages over ([entry 166](../166-limits-stop-only-links.md)).

**Test.** `TestANewHolderWarnsOfThePagesThatTheLastOnePassedOver` in `internal/partition`.
