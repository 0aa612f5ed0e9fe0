# 250. A collection's counts fall while its index is made again

Status: mended

**Found by** `TestCollectionsStayRightThroughCrashesRestoresAndLostTables`, which failed 2 of 40 runs.

**Showed as** a collection that counted 0 of its 6 crawls, just after a table of its index was found to be lost.

**Cause.** The counts are the sums of the tables, and those are dropped when the index is made again.

**Fix.** The collection's record keeps the sums from before until that has ended. Waiting, as a lookup does, would have made the list of collections fail for as long.

**Cost.** Changes show in the counts only once the index is whole.

**Test.** That one.
