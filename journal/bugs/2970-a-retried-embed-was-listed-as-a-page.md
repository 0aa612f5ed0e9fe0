# 2970. A retried embed was listed as a page

Status: mended

**Found by** a screenshot of a collection, after a retry of its missing style sheet.

**Showed as** `site.css` at the top of the collection's newest pages. The same rule chooses the pages of a WACZ and of the search index.

**Cause.** A retry's URLs are its seeds, and every seed that was served counted as a page. Only the retry's settings said which of them had been embeds.

**Fix.** The record of such a seed has the kind `embed`, and is no page unless it is a frame's HTML.

**Cost.** The retries of earlier releases still list their embeds.

**Test.** `TestMissingFilesAreListedByThePagesTheySpoilAndRetriedByChoice`, in `internal/coordinator/server`.
