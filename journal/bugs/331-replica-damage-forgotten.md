# 331. A failed repair of the replica is forgotten until the next check, and `verify` reports no damage

Status: open
Still wrong: A failed repair of the replica is forgotten until the next check, and `verify` reports no damage.

**Found by** an independent check of the operator's tools.

**Showed as** follows. A check finds the replica's copy damaged while the replica refuses uploads for a moment. `verify` prints "0 damaged" with exit 0, lag, filling and `crawls_damaged` stay 0, and nothing tries again for a whole `--fixity-period`. When the store then loses the file, 0 of 21 pages are left. It is not 301: the receipt was true when it was written.

**Cause.** `coordinator/fixity/check.go`, `check`, whose default case only logs.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.

The script has passed once since 301 was mended, which may have mended this too.
