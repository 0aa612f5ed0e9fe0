# 5146. `keep_days` erases the last copy that replays

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** a 503 for a picture, after `keep_days` had erased its earlier copy. A bit had rotted in another record of the later run.

**Cause.** Pruning checked the later copy by its own checksum, and replay checks a larger span.

**Fix.** Pruning erases no capture of a collection: see [420](../420-nothing-is-erased-for-a-likeness.md).

**Cost.** As for [4201](4201-keep-days-destroys-captures.md).

**Test.** Each test that calls `pruneRuns` in `internal/faulttest` checks that every run keeps its own files.
