# 2036. A page that only looks like its neighbours is not rendered

Status: mended

Under `render: auto`, a page that loads more than its look-alikes can lack those files. Nothing warns unless a later sample needs a browser before the crawl ends.

**Found by** an independent check. Format 11 does the same.

**Cause.** `auto` renders samples. To warn of every page that it passes over made nearly every rendered crawl warn (bug 1910).

**Fix.** A page is also judged by [what it gives its scripts](../232-what-a-page-gives-its-scripts.md). A page that differs in nothing but its address, its text or an id is [a limit](../../docs/limits.md#pages-that-look-alike).

**Test.** `TestALookAlikeThatGivesItsScriptsSomethingElseIsRendered` in `internal/renderer`.
