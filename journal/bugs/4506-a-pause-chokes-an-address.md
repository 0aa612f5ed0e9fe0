# 4506. A pause of 15 s, at a site or at our workers, slows the crawls at its address for a minute

Status: mended

**Found by** an independent check of the system's limits.

**Showed as** an address at a twentieth of its rate for a minute, after 15 s of pauses at its machine or at our workers.

**Cause.** The gate halved every 2 s, and never asked whether that had helped. And a response's time ran until the worker had read it.

**Fix.** Slowness must last, halves once in 30 s at most, and is ignored for ten minutes if that did not help. A response's time ends when the kernel received it. See [470](../470-judging-a-server-by-its-times.md).

**Cost.** Reads use `recvmsg` with a time stamp. A pause of the worker's whole machine still counts as the site's time, which errs towards politeness.

**Test.** `TestAHalvingThatDidNotHelpIsNotRepeatedButARefusalCounts` in `internal/gate`, and `TestTimeForWhichAResponseLiesUnreadIsNotTheSites` in `internal/web/fetch`.
