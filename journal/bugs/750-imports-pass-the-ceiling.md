# 750. Imports take a worker beyond its ceiling of open requests

Status: partly mended
Still wrong: A worker of N slots that fetches √N or more imports at once can have more than N + 2√N requests open.

**Found by** the recorded check, in two of eight storms. It had been listed with [711](711-imports-take-worker.md), whose fix left it out.

**Showed as** 35 requests open on a worker that may have 34, one of them an import's.

**Cause.** The slicer knew nothing of imports' requests.

**Fix.** Each reserves a place in the burst, and waits until a crawl's request has left it, or for a second if all of those hang. Imports get under half of the burst, so that crawls keep their shares and starts.
Further ones are not counted. If they waited, a few slow downloads would hold up every tenant's imports. Counting them all needs imports to have shares, and to be resumed after an abort, which was not tried.

**Cost.** An import's request can wait for up to a second.

**Test.** `TestCrawlsLeaveAnImportItsPlaceUnderTheCeiling` and `TestImportsThatHangCostCrawlsNoShareAndNoStart` in `internal/share`, and `TestAnImportWaitsForAPlaceUnderTheCeilingUnlessAllRequestsHang` in `internal/worker/pipeline`.
`TestAWorkerKeepsItsCeilingHoweverManyImportsItFetches` in `internal/share` is expected to fail.
