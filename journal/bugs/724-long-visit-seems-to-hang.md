# 724. A long visit is taken for a request that hangs

Status: mended

**Found by** the recorded check, as a part of [713](713-shares-among-faults.md).

**Showed as** a crawl of requests of 0.5 s that reported up to 1.7 s. It so counted as slow, and stood still for 3 s when it lost its first holder, and not 1.5 s. That happened in four of five storms.

**Cause.** All that a visit took beyond its host's estimate was ascribed to its last request. In a host's first long visit, that estimate is of a quick robots.txt.

**Fix.** No request is taken to have hung for longer than since the visit's latest answer.

**Cost.** Each answer searches its host's open visits.

**Test.** `TestALongVisitThatGetsItsAnswersMakesNoCrawlSlow` in `internal/partition`.
