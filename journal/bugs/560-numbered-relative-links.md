# 560. Numbered relative links on pages that print their paths do not end

Status: open
Still wrong: Numbered relative links that lead ever deeper, on pages that print their paths, are taken for a tree of real pages, and need a limit to end.

**Found by** an independent check of traps, as a lead.

**Showed as** a crawl that ran past 15,000 pages.

**Cause.** Each page has new numbers, and a number may come five times in a path.

**Fix.** One was built and taken back. It stopped counting the numbers once five levels had offered the same names. But a real tree that is numbered alike on each level sends the same pages until its leaves, and a crawl comes to those last. Five levels of five kept 257 of 3,125 leaves, and seven of three kept one. A fix must first follow one way to its end.

**Cost.** None.

**Test.** `TestNumberedRelativeLinksEndAlthoughPagesPrintThem` in `internal/web/novelty` is expected to fail.
