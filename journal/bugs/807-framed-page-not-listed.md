# 807. A saved page is missing from the lists of pages

Status: partly mended
Still wrong: A page of a site in a seed list is saved, but missing from the lists of pages, the text and the search, if another site frames it before a link leads to it.

**Found by** an independent check of the known issues.

**Showed as** a WACZ whose list of pages lacked a page that it held.

**Cause.** A record keeps the first way to its URL, and a frame counted as a page only within its own site.

**Fix.** A frame of another site that lies in the crawl's scope is saved with the kind `frame`, and counts as a page. The worker that writes the record does not know the seeds of a list, which only the holder's frontier has.

**Cost.** Earlier records stay as they are.

**Test.** `TestAFrameIsAPageIfItIsOfAnyOfTheCrawlsSites` in `internal/web/capture`. `TestAFrameIsAPageIfItsSiteIsInASeedList` is expected to fail.
