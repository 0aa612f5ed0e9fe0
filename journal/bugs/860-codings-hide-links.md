# 860. A body that cannot be decoded loses its links without a warning

Status: mended

**Found by** an independent reading of the code.

**Showed as** a page in damaged gzip, or in zstd with a window above 8 MiB, that was saved and led nowhere.

**Cause.** `Exchange.Content` gives what it can make out, and told nobody that there was more.

**Fix.** Every reading of the content notes an error of its coding, and the search then gives `search_cut_short`. Bytes behind the last member of a gzip file are no error. A large window is lowered to 8 MiB before the frame is decoded, which is exact for the first 8 MiB of content.

**Cost.** A zstd body that really refers further back, or is one segment of over 8 MiB, is only warned of. Browsers refuse it too.

**Test.** `TestNoLinkIsLostWithoutAWarning`.
