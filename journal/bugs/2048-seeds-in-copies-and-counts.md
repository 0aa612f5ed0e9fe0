# 2048. A copy of a crawl can lack seeds, and a served seed can count as failed

Status: open
Still wrong: *Schedule* and *Crawl again* offer only some seeds of a crawl with a seed list that is unfinished or has over 50,000. `progress.failed` counts the try by https of a seed without a scheme that only http has served.

**Found by** the work on the dashboard and on seed files.

**Cause.** The first was not traced. For the second, reports and the command line subtract `skips.other_scheme`, and the API's count does not.

**Fix.** None was attempted.

**Test.** `TestASeedWithoutASchemeThatHTTPHasServedDoesNotCountAsFailed` in `internal/faulttest` is expected to fail. No test shows the dashboard's missing seeds.
