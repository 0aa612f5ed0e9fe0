# 804. A page is saved as a script's fragment, or a script's data as a page

Status: mended

**Found by** an independent check of the known issues.

**Showed as** a fragment in place of a page, and a page in place of a script's data.

**Cause.** A crawl fetches each URL once, whatever headers it was asked for with.

**Fix.** A script's GET for a URL that may be a page has a key and a name of its own (`crawl.Apart`), if its headers say that a script asks or that it wants data. So a later link is fetched too.
Where a link is likely, the page is still asked for first, as [entry 122](../122-misjudged-requests.md) has it. The script's request follows only if the script asked for data, or tried to read the page as JSON. Always making both would double the requests of every site that ignores those headers.

**Cost.** Such a URL can have two captures in a crawl. Public links prefer the visitor's, but other replay tools take the nearer in time, so one of the two may replay with the other's answer. A script that takes whatever type comes still gets the page alone.

**Test.** `TestAURLThatAnswersScriptsAndVisitorsDifferentlyIsSavedForBoth` in `internal/renderer`.
