# 421. A space after a closing quote loses a row of seeds

Status: partly mended
Still wrong: A table of seeds can lose a row whose note has an undoubled quote before a separator. One without a header is read as a list, with its other cells in the seeds, if its rows could be URLs.

**Found by** an independent check of fixes.

**Showed as** one seed for the two rows `"A";http://a.org/;"x" ` and `"B";http://b.org/;"y"`, and as the seed `http://a.org/%22` for `"http://a.org/" ,"x"`. The title `"Best" news` lost its own row if the next began with a quote. None gave a note.

**Cause.** A quote with anything after it does not close its cell. The fix of [968](968-seed-rows-swallowed.md) noticed that only if the swallowed part of the next row had the seed.

**Fix.** Spaces between a quote and the end of its cell are dropped before the table is read. A row with a stray quote is refused if it has several lines, or a cell that runs on into a URL. So is one with a quote and a URL that ends before the seeds' column.
A check of this fix also found that `"http://a.org/news","1"` was one seed if the table had no header. It is now a table if every row begins with a quoted cell.
The rest was not attempted. Of 4,111 random tables with untidy quotes, 787 were misread before and 87 are now. Of those, 31 had been refused.

**Cost.** A note must double its quotes if it has several lines, or a separator after one of them.

**Test.** `TestSpacesAfterAClosingQuoteChangeNothing`, `TestAStrayQuoteCostsNoRow` and `TestQuotedCellsMakeATableWithoutAHeader` in `internal/crawl/seedfile`.
