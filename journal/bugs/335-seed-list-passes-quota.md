# 335. A seed list can take its tenant far beyond `max_bytes`

Status: open
Still wrong: A seed list can take its tenant far beyond `max_bytes`.

**Found by** an independent check of the operator's tools.

**Showed as** follows. A tenant with `max_bytes` of 1 MB stores a seed list of 38 MB (151 MB in another try), and gets 201. Imports are stopped.

**Cause.** `ledger/rules/seedlists.go` checks only in `BeginSeedList`, when the list has 0 bytes; by reading, the fixed 2 GiB has the same hole.

**Fix.** None has been tried yet.

**Test.** Its script in `lab/bugs` is expected to fail.
