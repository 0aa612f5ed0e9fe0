# H8: a ledger that was full once never took a write again

**How it showed.** At etcd's quota every write got 503, also those that would have made room. Nothing was logged, and a restart did not help.

**Cause.** etcd stores an alarm in its database, and nothing lifted it. Each tenant's bytes were bounded, but not their sum, nor the operator's.

**Fix.** etcd has no quota any more, and a member lifts any stored alarm before it serves. The ledger counts its own bytes instead. From 2 GiB on it refuses, with 429, new crawls and schedules
of whoever has more than an equal part, and from 4 GiB on everyone's. Commits, cancels, deletions and retirement always go on, so room comes back by itself.

**Tests.** `TestALedgerThatWasOnceFullTakesWritesAgain` in `ledger/member`, and `TestANearlyFullLedgerRefusesNewCrawlsUntilThereIsRoom` in `ledger/rules`. The real 4 GiB were not filled.

**Cost.** Eight bytes of memory for each key.

**Checked independently.** Both tests failed with their fixes taken out.
