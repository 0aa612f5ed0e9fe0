# 4705. One tenant's list of missing files can slow another tenant's download of text

Status: open

**Found by** an independent check of isolation.

**How it shows.** In one test that took 45 s in place of 0.3 s.

**Cause.** Tenants take turns of one page each, whatever its size.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/bulkheads/4705-a_review_stalls_other_downloads.py` is expected to fail.
