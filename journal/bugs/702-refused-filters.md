# 702. Refused filters take a coordinator's memory

Status: mended

**Found by** an independent check of the isolation between tenants.

**Showed as** 7 GiB for public requests that got 400.

**Cause.** A filter was compiled before its size was judged.

**Fix.** The size is judged first.

**Cost.** None known.

**Test.** `TestALargeFilterIsRefusedBeforeItIsCompiled` in `internal/archive/cdx`.
