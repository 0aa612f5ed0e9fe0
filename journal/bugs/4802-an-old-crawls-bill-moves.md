# 4802. Moving a crawl from before format 14 to another collection also moves its past usage

Status: open

**Found by** an independent check of the operator's tools.

**Cause.** It was read in the code, and the head of each script has it.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/operating/4802-old_crawls_bill_moves.py` is expected to fail.
