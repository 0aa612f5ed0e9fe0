# 947. An import's download with originals begins late

Status: open
Still wrong: An import's download with originals sends nothing until each revisit's original has been looked up, which takes about a second for 10,000.

**Found by** an independent check of the fixes for imports.

**Showed as** 6.8 s before the first byte with 60,000 revisits, against none without originals.

**Cause.** `job.resolve` in `internal/archive/export/imported.go` comes before the answer's head, since the `ETag` and the refusal of too many originals depend on what it finds.

**Fix.** None yet.

**Test.** `lab/bugs/scripts/clients/947-import_originals_start_late.py`.
