# 3051. A reading awaits a page that has been saved

Status: mended

**Found by** an independent check, by reading the code. No release had it.

**Shows as** links that are followed only at the crawl's end. They are those of a page that was met by two ways, such as a frame that is also linked, and that was put off before it was saved.

**Cause.** A reading waits until its URL has an outcome, and knew the URL by its key. A URL that is put off comes back under another key.

**Fix.** Any outcome of the URL ends the wait.

**Test.** `TestAReadingThatAwaitsItsPageIsDueOnceThatIsSavedUnderAnotherKey` in `internal/partition`.
