# 269. An import of a signed-in crawl is not withheld

Status: mended

**Found by** an independent check of the clients.

**Showed as** a page of an account that the public could read, after its withheld crawl had been imported by WASAPI into another public collection. `release --undo` left it so.

**Cause.** Whether a crawl was signed in is part of its settings, and `index.Foreign` reads only its files.

**Until format 12.** None was attempted. The manual says to import such files into a private collection.

**Fix.** Each record of a signed-in crawl has a mark. An import that meets the mark, or a request with credentials, is [withheld](../161-the-user-decides-about-a-session.md).

**Test.** `TestAnImportOfASignedInCrawlIsWithheldUntilItIsReleased` in `lab/e2e`.
