# 5105. A redirected robots.txt keeps a crawl running past `max_seconds`

Status: mended

**Found by** an independent check of crawling under load.

**Showed as** a crawl with `max_seconds` 5 that still ran after 40 s. Its robots.txt redirected to a host that asked for ten minutes of rest.

**Cause.** A page that waits for a lookup is in none of the lists that a limit empties.

**Fix.** A limit of the whole crawl also ends the lookups of the pages that it stops.

**Cost.** None.

**Test.** `TestMaxSecondsDoesNotWaitForARobotsFileThatHasMovedToAHostThatRests` in `internal/faulttest`.
