# 701. A pattern of 4 KB kills workers

Status: mended

**Found by** an independent check of the isolation between tenants.

**Showed as** dead workers, and other tenants' crawls paused for it.

**Cause.** Package regexp gives each thread room for every group. Previews bear no label, and also ran in cells.

**Fix.** Patterns are compiled without captures, previews avoid cells, and unlabelled work competes for the blame.

**Cost.** None known.

**Test.** `TestGroupsTakeNoMemoryOfAMatch` in `internal/crawl`.
