# 864. A URL's key, and a link's label, take far more work than their text

Status: mended

**Found by** our test that feeds each parser repeated fragments of n and 4n bytes.

**Showed as** 13 times the work for a query four times as long, and as pages of bare links that made the test itself run out of time.

**Cause.** To sort a query, the index read each parameter's name again for every comparison, so one long parameter among many short ones took quadratic time. A link without text was searched for a label for 1 KiB, across all the links that followed, and that counted as no work.

**Fix.** A comparison reads no further than the shorter parameter. A label ends at the next link, and counts towards the next pause. A PDF's object is also no longer copied once the file's allowance for parsing is used up.

Work is counted in a build with a counter in every loop, ours and the standard library's for text (`sys/growth`). Counting only what a parser declares would miss just the work that it has forgotten. Loops within other libraries are not counted, though what they allocate and call is.

**Cost.** The three tests build their packages a second time, and take about two minutes of one core together.

**Test.** `TestNoParserOutgrowsItsInput`, `TestNoFileOutgrowsItsSize` and `TestNoOutputOutgrowsWhatWasSaved`.
