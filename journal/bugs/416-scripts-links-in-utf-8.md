# 416. Links that scripts add are asked for in the wrong encoding

Status: mended

**Found by** an independent check of ordinary sites.

**Showed as** 5 of 5 pages lost behind a page in windows-1251, and its static links fetched once more under URLs that nothing names.

**Cause.** The browser hands its document over in UTF-8, and the queries of links were encoded so.

**Fix.** It also reports the document's own encoding, in which queries are then written.

**Cost.** None.

**Test.** `TestTheQueryOfALinkThatAScriptAddsIsInItsPagesEncoding` in `internal/renderer`.
