# 941. Wget's file of logs is called broken

Status: mended

**Found by** an independent check of the clients, as a lead.

**Showed as** `file_broken` for a sound WARC that has no capture, like the `-meta` file of Wget.

**Cause.** Having no capture counted as a problem.

**Fix.** Only having no record does.

**Cost.** None.

**Test.** `TestAnImportsWARCHasWhatFollowsItsLastCapture` in `internal/faulttest`.
