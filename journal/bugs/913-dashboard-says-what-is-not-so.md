# 913. The dashboard says what is not so

Status: mended

**Found by** an independent check of the dashboard.

**Showed as** *Delete* speaking of "0 pages" for the only copy, and not of cited links; "Becomes public again" while a second block remained; saved seeds counted as failed; and *View* opening the https address of a site that has only http.

**Cause.** Each dialog words its claim from one resource's fields.

**Fix.** *View* and *Share* look up the capture of a seed without a scheme, and are offered for a retry that saved nothing. *Schedule* keeps a crawl's metadata. A scheme that was not needed is counted as `other_scheme`, which the dashboard does not call failed, and no retry asks for. *Delete* speaks of cited links, and of the pages that a retry holds. *Go back* ends a change that has no answer, and says that it may have been made. *Lift*, *Cite…* and *Share* list the site's blocks. A public link's header says when a page is missing or blocked. Titles in other scripts get distinct names, a search ignores a scheme and `www.`, and a collection's pages follow its crawls.

**Cost.** `progress.failed` and a report's tables still include `other_scheme`, so that the counts add up. The dashboard names the blocks of a capture's site, and does not say which of them covers it.

**Test.** Those of `truth_test.go`, and `TestTheTutorialWorksAsWritten`, in `internal/coordinator/dashboard`.
