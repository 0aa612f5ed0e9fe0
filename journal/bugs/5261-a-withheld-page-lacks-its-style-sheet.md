# 5261. A withheld page lacks a style sheet from another seed

Status: mended

**Found by** an independent check of the fix of [5203](5203-a-withheld-page-lacks-its-embeds.md).

**Showed as** 404 for a style sheet, a poster, an object, and the target of a picture or frame that redirects. Another seed had met each of them first.

**Cause.** The booth read only `src` and `srcset` in the page, and followed no saved redirect.

**Fix.** It now reads the page with the crawl's own finder of links, and traces a target back through the redirect that led to it.

**Cost.** None was measured.

**Test.** `TestAWithheldPageGetsEachKindOfEmbedThatAnotherSeedHasMetFirst` in `coordinator/public`.
