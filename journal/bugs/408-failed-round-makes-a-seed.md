# 408. A script's branch for errors takes a stranger's site into the scope

Status: mended

**Found by** an independent check of capture.

**Showed as** 40 links of another host followed.

**Cause.** A navigation counted as a seed's redirect.

**Fix.** It is a plain link if the page's scripts have lacked anything. See also [440](440-seeds-script-forward-lost.md).

**Cost.** A host to which only such a script forwards needs a seed.

**Test.** `TestTheResultDescribesTheFinalPage` in `internal/renderer/browser`.
