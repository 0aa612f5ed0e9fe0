# 310. With a prefix, the guide's policy denies workers nothing

Status: mended

**Found by** an independent check with other programs.

**Showed as** 200 and 204 for a worker's GET and DELETE under `PREFIX/ledger/`, on MinIO.

**Cause.** The policy named only the bucket.

**Fix.** It names the prefix, in what it allows too. So a wrong prefix now fails at once, and a replica in the same bucket is out of workers' reach.

**Cost.** Operators with a prefix must replace their policy.

**Test.** `TestTheGuidesPolicyDeniesWorkersTheLedgerWhereverItAllowsThemObjects` in `internal/store`.
