# 981. One title such as Node.js has a table of seeds refused

Status: mended

**Found by** an independent check of the fix of 513.

**Showed as** "here the table seems to go on as a list", for one row of a `url,title` table that ends in `Node.js`, `Amazon.com` or `Jan/2020`.

**Cause.** `mayBeOfList` took any cell that might end a URL for proof of one.

**Fix.** A row of the table's own width is refused alone only if it plainly ends as a URL does (`plainTail`).

**Cost.** A lone unquoted URL that looks just like such a row is read as one. Three in a row are still refused, and so is a title such as `report.pdf`.

**Test.** `TestOneOddTitleDoesNotSpoilATable` in `internal/crawl/seedfile`.
