# 511. A robots.txt that breaks off allows what it forbids

Status: mended

**Found by** an independent check of the known issues.

**Showed as** 10 of 10 forbidden pages being fetched.

**Cause.** A body that ends with its connection was doubted only behind a proxy.

**Fix.** Such a robots.txt is asked for again, until one is no shorter than those before it.

**Cost.** One more request at sites that send no length.

**Test.** `TestARobotsFileWithoutALengthCountsOnlyOnceItHasComeTwice` in `internal/worker/pipeline`.
