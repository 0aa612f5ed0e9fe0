# 402. A sibling host reads signed-in pages

Status: mended

**Found by** an independent check of capture.

**Showed as** a private answer sent to a third site.

**Cause.** The renderer granted CORS within a registered domain.

**Fix.** `Shields` compares origins. Only a page at a seed's host is spared, at a host that gets no other secrets than its own.

**Cost.** An API with cookies of its own must grant CORS, as in a browser.

**Test.** `TestOnlySeedsHostsShareALeaveOrAreSparedAPreflight` in `internal/web/signin`.
