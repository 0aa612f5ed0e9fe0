# 5321. A refusal delays a crawl's recovery by half a second

Status: mended

**Found by** CI. No release had it.

**Showed as** a crawl that saved again up to 3.1 s after its holder died, in about one seed of twenty. The mean had risen from 2.25 s to 2.77 s.

**Cause.** The test's site answers one page with 503, and since the fix of 4507 a refusal is followed by rests of a full second, also in a faster crawl. The gate assumes that a lost worker's last request ended with its lease. It added that second there too, where the crawl's own delay was 500 ms.

**Fix.** An end that is only assumed is followed by the crawls' own delays, as it was before. A dead worker's site has by then had a second or more of quiet. The mean is 2.24 s again, and the worst of 144 runs 2.6 s.

**Cost.** A worker that is cut off, and not dead, may ask until shortly before its lease ends. The one rest after that can be shorter than a second. `docs/limits.md` says so.

**Test.** `TestACrawlSavesAgainWithinThreeSecondsOfLosingItsHolder` in `internal/faulttest`, whose limit and workload are unchanged.
