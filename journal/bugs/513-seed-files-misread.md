# 513. Files of seeds are misread

Status: mended

**Found by** an independent check of the clients.

**Showed as** 3 Facebook links taken in place of 100 home pages, and rows of a joined file cut at a comma.

**Cause.** A heading outranks any count of URLs, and later rows are not checked against the layout.

**Fix.** Only a heading such as *Seed* or *Seed URL* wins outright. A column with a vaguer one must also have the most seeds, and two that come close are refused. A first row that begins with `#` can name columns. Each row is checked against the layout: one that is plainly of the other kind is refused, and so is the third in a row that may be.

**Cost.** Some sound files are now refused, such as a list with three URLs in a row that end in a comma and a word. The message says to quote them.

**Test.** `TestAColumnIsTakenOnlyIfItIsPlainlyMeant` and `TestJoinedFilesGiveTheSeedsOfBothOrAreRefused` in `internal/crawl/seedfile`.
