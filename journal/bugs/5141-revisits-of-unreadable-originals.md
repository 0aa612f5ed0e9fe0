# 5141. New crawls make revisits of originals that cannot be read

Status: mended

**Found by** an independent check of operating and repairs.

**Showed as** a fetched file being thrown away for a revisit that replay answered with 503. One bit had rotted in the original's gzip header, or in a neighbour of an original of 700 KB.

**Cause.** `Earlier.Holds` had its own test of a record, which was laxer than the readers'. And `dedup_against` an id heeded only the mark that a reader leaves, and not the warning that a check gives.

**Fix.** `Holds` uses the readers' test, and their bound for a record that is read by itself. A base that warns `damaged` gives no originals.

**Cost.** An original of 512 KiB to 1 MiB is checked by its span of up to 4 MiB. A crawl whose base warns `damaged` stores all its pages in full.

**Test.** `TestAnOriginalIsJudgedAsItsReadersWouldJudgeIt` in `internal/archive/export`, and `TestNoRevisitNamesACrawlThatWarnsOfDamage` in `internal/faulttest`.
