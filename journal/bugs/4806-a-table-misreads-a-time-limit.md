# 4806. A table's `3,600s` becomes 3 s, and an edit resumes a single page that was paused with its schedule

Status: open

**Found by** an independent check of the clients.

**Cause.** It was read in the code, and the head of each script has it.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/commands/4806-table_misreads_time_limit.py`, `lab/bugs/scripts/commands/4806-edit_resumes_paused_page.py` are expected to fail.
