# 709. One crawl's uploads leave no memory or workspace

Status: mended

**Found by** an independent check of the isolation between tenants.

**Showed as** neighbours that saved a quarter of their pages.

**Cause.** A part by weight could be under a page, and a workspace was kept during an upload.

**Fix.** Each crawl is owed an equal part of a quarter of the ceiling, and leaves its workspace first.

**Cost.** Pages in transit may take up to a quarter more.

**Test.** `TestALightCrawlMayFetchBesideAHeavyOneThatFillsTheWorker` in `internal/share/memory`.
