# 2040. A capture that may be another page's still replays

Status: mended

**Showed as:** After `surplus_answer`, the doubted captures still replay. The warning is lost if the worker dies before its verdict.

**Found by** the work on [surplus answers](../186-trust-no-proxy-or-connection.md).

**Cause.** A saved record cannot be taken back. The doubt is a separate record, which retries and backlogs read, but replay does not.

**Fix.** `archive.View.Doubts` reads those records, for a crawl that has warned of a surplus answer. A collection does not hold the doubted captures, and neither lookups nor the CDXJ of a download list them. The records stay in the WARC.

**What is left.** A table that format 12 has merged keeps such a row until the crawl joins its collection anew, which the changelog says. If a worker dies before it has committed its verdict, the surplus answer is lost with the connection. That is the same to us as a site that never sends it, which [the limits](../../docs/limits.md#seeds-links-and-responses) explain.

**Test.** `TestACaptureThatMayBeAnotherPagesDoesNotReplay` in `lab/e2e`. It needs real sockets, because no response on a simulated connection is ever in doubt.
