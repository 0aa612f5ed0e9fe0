# 203. Deleting a run takes what later scripts need

Status: mended

**Found by** an independent check of collections and schedules.

**Showed as** a later article that had lost 11 of its 13 files once the earlier run was deleted. A script named a playlist and a style sheet, which the later run left to the earlier.

**Cause.** The renderer noted a need only for what the browser asked for, and not for a playlist's segments or a sheet's pictures.

**Fix.** It searches what it borrows, as a worker does, and notes or fetches those embeds too.

**Cost.** Each borrowed text is read once for each crawl.

**Test.** `TestWhatAScriptHasLeftToAnEarlierRunStaysWithItsOwnEmbeds` in `internal/faulttest`.
