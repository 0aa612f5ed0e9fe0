# 4905. A search misses words with ruby or a footnote's mark, and pages in an old encoding that they do not declare

Status: open

**Found by** an independent check of the library.

**Cause.** The text of `rt` and `sup` is joined to its neighbours, and no encoding is guessed.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/library/4905-words_in_markup_are_not_found.py` is expected to fail.
