# 2046. Late changes and imperfect reads on a slow store

Status: open
Still wrong: On a store that is slow or loses answers, changes take longer than row 78 of `lab/promises` allows. A webhook's `pending` counts the events of unconfirmed changes. The operator's read of one crawl can wait for another tenant's unconfirmed change. A list can show old counts for a second crawl that is cancelled while the list is being read again for a first.

**Found by** `lab/promises` with the faults `store-slow` and `store-loses-answers`. Format 11 breaks the row too. An independent check found the three reads.

**Cause.** The late changes were not traced. The reads are what the fixes for bugs 1971, 1973 and 1974 leave.

**Fix.** None was attempted.

**Test.** There is none yet.
