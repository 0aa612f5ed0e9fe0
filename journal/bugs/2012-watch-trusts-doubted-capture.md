# 2012. A watch keeps a page that has another URL's content

Status: mended

**Found by** an independent check.

**Showed as** a watch that never asked again for a page after the warning `surplus_answer`, even with `keep_alive: false`.

**Cause.** The backlog listed the URL. But the next run looked it up, found the doubted capture in the collection, and took it off the list.

**Fix.** The backlog's entry names the crawl that was in doubt, and only a later crawl's capture settles the entry.

**Test.** `TestAWatchAsksAgainForAPageThatMayHaveAnothersContent` in `lab/e2e`.
