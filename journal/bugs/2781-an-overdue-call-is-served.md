# 2781. A call is served although its deadline had passed before it was sent

Status: mended

**Found by** an independent check of [297](../297-steady-crawls-and-lines.md), by reading. No release has it.

**Showed as** a call that succeeded under a context whose deadline had passed, and whose timer had not fired yet. A process that has just thawed has such contexts. We know of no harm, since any call may arrive late.

**Cause.** gRPC refuses a call that has no time left. A line sent it with a negative timeout, and the server ran its handler.

**Fix.** The server refuses it with `DeadlineExceeded`.

**Test.** `TestACallWhoseDeadlineHasPassedIsNotServed` in `internal/wire/rpc`.
