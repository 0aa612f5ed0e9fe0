# 255. A watch with a limit never tries a failed page again

Status: mended

**Found by** an independent check of fixes.

**Showed as** a page, a feed or a sitemap that had failed once, and was not asked for while runs reached their limit. No release had this.

**Cause.** The fix of [251](251-watch-never-carries-on.md) put failures behind all that is new.

**Fix.** They are queued at once, as in format 9.

**Cost.** They use some of a run's limit. Temporary redirects, and failed links whose page another run saved, still wait.

**Test.** `TestAPageThatHasFailedDoesNotWaitBehindWhatIsNew` in `internal/faulttest`.
