# 452. A download that a script begins is lost

Status: mended

**Found by** an independent check of capture.

**Showed as** no PDF and no warning, where a page that says "your download begins" forwards to another host. At `max_depth` it was lost on the same host too.

**Cause.** The fix for [408](408-failed-round-makes-a-seed.md) made every navigation a plain link.

**Fix.** If such a link would not be followed, and is named like a file, it is the page's embed.

**Cost.** None. A URL that is named like a page or a program stays a link.

**Test.** `TestAFileThatAPageHandsOutIsSavedWhereverItLies` in `internal/renderer`.
