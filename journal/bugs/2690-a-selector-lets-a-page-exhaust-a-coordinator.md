# 2690. A watch's selector lets a small page exhaust a coordinator

Status: mended

**Found by** an independent check of changes.

**Shows as** a coordinator with 2.2 GB of memory after one list of changes, for a page of 44 KB with 400 unclosed `<b>` and 10,000 paragraphs. A page of 290 KB with repeated `<body>` tags kept a core busy for over a minute, also after its call had timed out. The leader does the same work unasked for `page.changed`.

**Cause.** `within` builds the page's tree in the coordinator. The rules of HTML open each unclosed formatting element again in every later paragraph. The limit on time began only after the parser had ended.

**Fix.** The parser does not recognise formatting elements, gets one tag at a time within the page's second, and is given no page of over 200,000 tags.

**Test.** `TestATreeGrowsNoFasterThanItsPage` in `internal/web/pagetext`.
