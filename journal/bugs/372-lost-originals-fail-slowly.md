# 372. A download whose base is lost takes a minute to fail

Status: mended

**Found by** following up [a lead](../135-leads-on-format-9.md) of an independent check.

**Showed as** a WACZ with originals that had no answer after 60 s, for 41 lost originals. It now gets its 503 after 3 s.

**Cause.** It takes seconds to be sure of damage. The reads of one chunk did so in turn, although the first had already failed the download.

**Fix.** A download's reads fail at once after the first that has met damage.

**Cost.** None.

**Test.** `TestWhoeverNeedsAllRecordsWaitsForOnlyTheFirstThatIsLost` in `internal/archive/export`.
