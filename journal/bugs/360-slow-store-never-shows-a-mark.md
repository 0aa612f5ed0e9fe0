# 360. On a slow store no worker gets a mark

Status: mended

**Found by** an independent check of the fix of 112.

**Showed as** workers that did not start, and saved nothing after the coordinators' restart, while an upload took 2.5 s.

**Cause.** A worker gave a coordinator 2 s for a mark and then asked the next. The late mark was stale when it came round again.

**Fix.** The worker still asks the next after 2 s, but leaves the late call open and takes the first answer. The call's limit, and the coordinator's for the upload, is twice what the last try took if that is more.

**Cost.** On a slow store each coordinator may store a mark where one would do.

**Test.** `TestAStoreOfAnySlownessShowsAMark` in `internal/worker/session`.
