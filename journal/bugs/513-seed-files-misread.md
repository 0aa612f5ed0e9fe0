# 513. Files of seeds are misread

Status: open
Still wrong: A table of seeds can be read by the wrong column, and a file that joins a list and a table gets mangled rows.

**Found by** an independent check of the clients.

**Showed as** 3 Facebook links taken in place of 100 home pages, and rows of a joined file cut at a comma.

**Cause.** A heading outranks any count of URLs, and later rows are not checked against the layout.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
