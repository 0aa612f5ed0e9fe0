# 1833. Changing the delay undoes a colleague's shortest rest

Status: mended

**Found by** an independent check.

**Showed as** a rest of 30 ms, where a colleague had set 700 ms while the form was open.

**Cause.** `delay_ms` alone sets both, so the form sent the rest that it had been opened with.

**Fix.** The form sends `keep_embed_delay`.

**Cost.** None.

**Test.** `TestChangingTheDelayKeepsAColleaguesRest` in `internal/coordinator/dashboard`.
