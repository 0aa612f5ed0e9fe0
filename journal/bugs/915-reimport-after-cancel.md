# 915. An import after a cancel doubles captures

Status: open
Still wrong: A list that is imported again just after its import was cancelled, while the coordinators cannot write to the store, doubles captures.

**Found by** an independent check that recorded clients' calls.

**Showed as** 9 of 30 URLs twice.

**Cause.** `followEarlier` takes a cancelled import for ended while its last commits are not yet witnessed, so the new one does not learn of their files.

**Fix.** None has been tried.

**Test.** `lab/bugs/scripts/clients/915-reimport_after_cancel.py` is expected to fail.
