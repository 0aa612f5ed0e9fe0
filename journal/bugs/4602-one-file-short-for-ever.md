# 4602. A divided crawl can stand still for ever, one file short of `max_linked_files`

Status: open

**Found by** an independent check of divided crawls.

**Cause.** A part remembers that files wait, and does not work that out afresh. It is a race.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/giants/4602-linked_files_limit_never_ends.py` is expected to fail.
