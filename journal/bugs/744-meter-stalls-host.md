# 744. A second crawl stops a host

Status: mended

**Found by** an independent check of the fix of 712.

**Showed as** two crawls made no request to a host for about as long as the first had had it alone.

**Cause.** A table does not report under an exclusive grant. If its last report had a turn open, the answer to the recall poured all requests since then into the host's meter, which had no cap.

**Fix.** Nothing that was done under a grant is metered. A meter also overflows by at most 6.4 s of its rate, whatever filled it. A cap of just the connections would forget the many requests of a turn at a quick site.

**Cost.** When a second crawl arrives, the meter begins empty.

**Test.** `TestACrawlThatJoinsALoneOneStopsNeither` in `internal/gate`.
