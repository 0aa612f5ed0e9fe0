# 650. A wider scope misses the links of large or mistyped files

Status: mended

**Found by** reading the code.

**Showed as** no link from a sitemap of 600 KiB that was served as `application/octet-stream`, after a seed was added for its URLs' host.

**Cause.** The pages to read again were chosen by a rule of their own, which knew fewer types than the first search, and only small files.

**Fix.** Both ask `links.MayBeMistyped`.

**Cost.** A wider scope reads every saved file of such a type again, whatever its size.

**Test.** `TestAddedSeedsBringBackTheLinksOfLargeAndMistypedLists` in `internal/coordinator/server`.
