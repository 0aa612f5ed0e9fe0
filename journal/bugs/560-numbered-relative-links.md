# 560. Numbered relative links on pages that print their paths do not end

Status: mended

**Found by** an independent check of traps, as a lead.

**Showed as** a crawl that ran past 15,000 pages.

**Cause.** Each page has new numbers, and a number may come five times in a path.

**Fix.** One was built and taken back. It stopped counting the numbers once five levels had offered the same names. But a real tree that is numbered alike on each level sends the same pages until its leaves, and a crawl comes to those last. Five levels of five kept 257 of 3,125 leaves, and seven of three kept one. The [scouts](550-filters-that-print-their-numbers.md) now follow some ways to their ends first. With 16 scouts, real crawls of three and four such links ended after 1,978 and 3,719 pages.

**Cost.** As for that bug.

**Test.** `TestNumberedRelativeLinksEndAlthoughPagesPrintThem` in `internal/web/novelty`.
