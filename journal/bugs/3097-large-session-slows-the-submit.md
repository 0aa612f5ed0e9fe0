# 3097. A large session slows the submit

Status: mended

**Found by** the runs of [entry 340](../340-old-bugs-checked-on-format-14.md), and measured by an independent check.

**Showed as** a crawl with 200 KB of base64 in its session, whose first page came twice as late as at 76ead242.

**Cause.** The coordinator now makes the session's stand-ins too, to list what scripts can read. Making them searched each value four times, and worked out the same stand-in several times.

**Fix.** Each text is searched once, and each stand-in is worked out once. For 3,000 random sessions, the stand-ins, outlines and lists had the same digest before and after.

| three runs each, in turn | the coordinator's CPU | the worker's CPU | until the first page |
|---|---|---|---|
| 76ead242 | 0.03 to 0.05 s | 1.17 to 1.31 s | 1.05 to 1.19 s |
| before | 1.25 to 1.30 s | 1.18 to 1.28 s | 2.37 to 2.38 s |
| after | 0.61 to 0.68 s | 0.50 to 0.55 s | 1.01 to 1.23 s |

**Cost.** The submit itself still takes 0.6 s, where it took 0.03 s. Most of that is Go's `regexp`. We kept the patterns, since they decide what is a secret, and a session of 4 KB took only 0.03 s before the fix.

**Test.** None for the time. The tests of `internal/web/signin` check the stand-ins.
