# 908. Commands wait on a dead coordinator

Status: mended

**Found by** an independent check of the clients.

**Showed as** follows. Commands wait on a frozen coordinator or a dead connection.

**Cause.** `retry` and uploads gave one try up to an hour, and began no other. Over HTTP/2 a time-out ended only the stream, and the silent connection was used again.

**Fix.** A slow call is begun again elsewhere once nothing has moved for 5 s, while the first try goes on (see [932](932-balancer-gets-one-try.md)). The client speaks only HTTP/1.1, so a try that is given up takes its connection with it. A stalled transfer has an error of its own.

**Cost.** The index of a very large crawl may be read up to three times for one `retry`.

**Test.** `TestNoCallWaitsLongForACoordinatorThatFreezesBehindOneAddress`, `TestTriesNeverShareAConnection` and `TestAStalledDownloadDoesNotPassForAnInterruptedOne` in `internal/api/client`.
