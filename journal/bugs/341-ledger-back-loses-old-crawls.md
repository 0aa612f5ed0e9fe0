# 341. Taking the ledger back makes crawls vanish that had long ended

Status: mended

**Found by** an independent check of the operator's tools.

**Showed as** 404s for five crawls that nobody had touched, once a sixth in their segment had been deleted after the changes that were given up.

**Cause.** The catalog's replaced objects were deleted after the grace, although the ledger's last snapshot still named them.

**Fix.** That of [330](330-ledger-back-loses-old-pages.md): they wait for the next snapshot.

**Cost.** As there.

**Test.** `TestTheLedgersLastSnapshotAlwaysFindsItsPages` in `internal/faulttest` reads the catalog's roots too.
