# 2045. WASAPI lists a deleted collection's files for a while

Status: open
Still wrong: After a large collection is deleted, its files leave the tenant's WASAPI list gradually.

**Found by** the work on [pruned runs](../169-marks-of-pruned-runs-retire.md).

**Cause.** It was not traced.

**Fix.** None was attempted.

**Test.** There is none yet.
