# 669. A new holder forgets the pages that were passed over

Status: open
Still wrong: After a crawl has moved to another worker, `not_rendered` can leave out pages that `"render": "auto"` had passed over, although later ones like them needed a browser.

**Found by** an independent reading of the code.

**Showed as** a test's crawl that lost its holder, and ended with unrendered pages and no warning. It was not tried with real processes.

**Cause.** A class of pages counts those that it has passed over, and warns once a sample finds something. Classes are not committed.

**Fix.** None was attempted. The count alone would not do: whether a find speaks for those pages depends on the names that the class's scripts have sought, so the log needs those too.

**Test.** `TestANewHolderWarnsOfThePagesThatTheLastOnePassedOver` in `internal/partition` is expected to fail.
