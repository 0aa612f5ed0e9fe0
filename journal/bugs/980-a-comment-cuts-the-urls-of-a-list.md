# 980. A first line of prose cuts a list's URLs at their commas

Status: mended

**Found by** an independent check of the fix of 513.

**Showed as** `/wiki/Paris` saved for `/wiki/Paris,_Texas`, in a list that begins with `#Seeds, one URL per line`.

**Cause.** `isMarkedHeader` took the comment for a table's header, and under a header every row counts as parted.

**Fix.** A line that begins with `#` and reads like a sentence is a comment. If a header may be a title (it begins with `#`, or has a space after its separator), and most parted rows plainly end as URLs do, the file is refused.

**Cost.** A table with such a header, whose last column has names like `logo.png`, needs its URLs quoted.

**Test.** `TestAFirstLineOfProseCutsNoURL` in `internal/crawl/seedfile`.
