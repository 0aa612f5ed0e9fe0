# 846. An API that two seeds' hosts share serves only the first

Status: mended

**Found by** an independent check of the fixes for 401 to 405.

**Showed as** 3 of 6 members' pages, without a warning.

**Cause.** The call is saved once, with the first origin in `Access-Control-Allow-Origin`.

**Fix.** The renderer takes a leave for one seed's origin to hold for the other seeds of its site.

**Cost.** None known.

**Test.** `TestOnlySeedsHostsShareALeaveOrAreSparedAPreflight` in `internal/web/signin`.
