# 947. An import's download with originals begins late

Status: open
Still wrong: An import's download with originals sends nothing until each revisit's original has been looked up, which takes about a second for 10,000.

**Found by** an independent check of the fixes for imports.

**Showed as** 6.8 s before the first byte with 60,000 revisits, against none without originals.

**Cause.** `job.resolve` in `internal/archive/export/imported.go` comes before the answer's head, since the `ETag` and the refusal of too many originals depend on what it finds.

**Fix.** None was tried. Looking up while a WARC streams would need an `ETag` that changes with the whole collection, so that downloads could seldom be continued, and would turn the refusal into a cut download. A WACZ also needs the sizes first. A client that sends `Prefer: wait` gets 202 meanwhile.

**Test.** `lab/bugs/scripts/clients/947-import_originals_start_late.py`.
