# 726. A slow page is evicted again because it has just come back

Status: mended

**Found by** following up [a lead](../135-leads-on-format-9.md).

**Showed as** a page of 200 s that was not saved in half an hour, on 2 of 40 simulated seeds, beside 40 crawls that hang for ever.

**Cause.** If every candidate for an eviction had yet to have twice its last try, the youngest went. Each such loss doubled its time out, and gained it nothing.

**Fix.** The one that has had the longest try goes. On all 40 seeds the page is now aborted three times, and saved within twelve minutes.

**Cost.** None is known.

**Test.** `TestASlowPageIsSavedBesideRequestsThatHangForEver` in `internal/share`, which now has those two seeds too.
