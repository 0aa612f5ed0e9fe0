# 425. A script's data replays in its page's place

Status: a limit

pywb can replay a page as the data that its script got from the same URL, although both are saved. [docs/limits.md](../../docs/limits.md#other-tools) says so.

**Found by** an independent check of clients and connectors.

**Showed as** an article's comments in JSON in place of the article, in pywb, and at our own links once the crawl's WACZ had been imported.

**Cause.** Such a URL has [two captures](804-fragment-saved-for-page.md). An import dropped the mark of the script's, and pywb takes the nearer in time.

**Fix.** An import keeps the mark. The TimeMap's link to the script's capture still gives that to a program. A browser and `id_`, by which pywb reads, get the page. For pywb none was attempted: it looks a GET up by its URL and its time alone, and to hide the script's capture from it would lose the page's data.

**Cost.** Earlier imports must be made again to get the mark.

**Test.** `TestAnImportedPageIsNotHiddenByItsScriptsData` in `internal/coordinator/public`, for our own links.
