# 4906. A coordinator that pauses can list a change that `within` leaves out, and a long public list of changes can get 429

Status: open

**Found by** an independent check of the library.

**Cause.** A selector has a second of wall time, and a reader's account fails before its deadline.

**Fix.** None has been tried yet.

**Test.** `lab/bugs/scripts/library/4906-pause_invents_a_change.py`, `lab/bugs/scripts/bulkheads/4906-public_changes_get_429.py` are expected to fail.
