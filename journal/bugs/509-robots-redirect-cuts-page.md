# 509. A page to which robots.txt redirects is served cut short

Status: mended

**Found by** an independent check of capturing.

**Showed as** a link to cite that gave 512 KiB of a home page of 900 KB.

**Cause.** Every step of the lookup was cut at the size of a robots.txt, and recorded under its own URL.

**Fix.** A step that is no robots.txt gets the crawl's own limit. Hiding the record from our index would have left it cut for every tool that indexes the WARC itself.

**Cost.** Such a page is downloaded whole twice.

**Test.** `TestAPageToWhichRobotsTxtRedirectsIsSavedWhole` in `internal/worker/pipeline`.
