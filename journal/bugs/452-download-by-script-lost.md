# 452. A download that a script begins is lost

Status: mended

**Found by** an independent check of capture.

**Showed as** no PDF and no warning, where a page that says "your download begins" forwards to another host. At `max_depth` it was lost on the same host too.

**Cause.** The fix for [408](408-failed-round-makes-a-seed.md) made every navigation a plain link.

**Fix.** If such a link would not be followed, and has the ending of a document, an archive or a recording, it is the page's embed.

**Cost.** None. Any other URL stays a link: a first fix took `/inbox.jsf` for a file, and archived a private page.

**Test.** `TestAFileThatAPageHandsOutIsSavedWhereverItLies` in `internal/renderer`.
