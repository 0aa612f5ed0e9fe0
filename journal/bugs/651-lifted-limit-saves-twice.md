# 651. After a lifted limit, a URL that is linked and embedded is saved twice

Status: mended

**Found by** an independent check of the core under faults.

**Showed as** 20 of 20 pictures twice in the archive, or a finished crawl with pending URLs.

**Cause.** The fix of 604 gave a stopped link two ways back: its return, and an embed of its URL. The second was admitted without asking the seen-set.

**Fix.** Both now go to the URL's next key, through the seen-set, so whichever comes second finds the first. A mark of its own tells a link that may return, and is still counted, from one that has failed.

**Test.** `TestALimitThatComesAndGoesChangesNothingOfTheArchive` in `internal/partition`.
