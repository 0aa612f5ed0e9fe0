# 947. An import's download with originals begins late

Status: partly mended
Still wrong: An import's WACZ with originals or text, and its index with originals, send nothing until each revisit's original has been looked up, which takes about a second for 10,000.

**Found by** an independent check of the fixes for imports.

**Showed as** 6.8 s before the first byte with 60,000 revisits, against none without originals.

**Cause.** The lookups came before the answer's head, since the `ETag` and the refusal of too many originals depend on what they find.

**Fix.** A WARC waits a second for them, and then begins with its own records. Its `ETag` then names the state of the collection, and a small object in the import's folder notes what was found in that state. So any coordinator continues it, for as long as the same originals are found. The text does the same, since each of its pages looks its own original up.

The others still wait, since their first bytes depend on the last lookup. An index is sorted, and any revisit's original may have the URL that comes first. A WACZ begins with the size of its WARC, and a reader that streams a ZIP cannot find the end of a stored member without that.

**Cost.** If such a WARC has too many originals, it is cut with an error, and only the try to continue it gets the refusal.

**Test.** `TestAnImportsWARCBeginsBeforeItsOriginalsAreFoundAndCanBeContinued` and its like for the text, in `internal/faulttest`. `lab/bugs/scripts/clients/947-import_originals_start_late.py` shows the rest.
