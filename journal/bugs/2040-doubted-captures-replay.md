# 2040. A capture that may be another page's still replays

Status: open
Still wrong: After `surplus_answer`, the doubted captures still replay. The warning is lost if the worker dies before its verdict.

**Found by** the work on [surplus answers](../186-trust-no-proxy-or-connection.md).

**Cause.** A saved record cannot be taken back. The doubt is a separate record, which retries and backlogs read, but replay does not.

**Fix.** None was attempted.

**Test.** `TestACaptureThatMayBeAnotherPagesDoesNotReplay` in `lab/e2e` is expected to fail. It needs real sockets, because no response on a simulated connection is ever in doubt. No test shows the lost warning.
