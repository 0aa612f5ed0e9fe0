# 262. A watch drops a feed that lists only one document

Status: mended

**Found by** an independent check of schedules and collections.

**Showed as** a skipped page's feed with one PDF, which was never read again.

**Cause.** A feed's first link to any file was taken for its icon.

**Fix.** Only a picture is.

**Cost.** None.

**Test.** `TestTheFeedOfASkippedPageIsReadIfItListsOnlyOneDocument` in `internal/faulttest`.
