# 3113. A retry of a script that answered 404 does not run the script's pages

Status: open
Still wrong: The retry saves the script, and not what the script loads.

**Found by** an independent check of sites, on real processes.

**Showed as** a retry of a chosen script that asked for nothing else. The page still lacked the data that the script fetches.

**Cause.** Not traced in the code. It seems that a retry runs a page again only if the crawl noted that an error which may pass had spoiled the page's rendering. A 404 counts as the site's final answer, so the page's rendering counts as complete.

**Fix.** None yet. The retry would have to find the pages that embed a chosen script, as the list of missing files does, and take those up too.

**Test.** `TestARetryOfAScriptThatAnswered404SavesWhatItLoads`, in `internal/coordinator/server`, is expected to fail. It needs Chromium.
