# L1: most coordinators returned on old disks, and saved pages were destroyed

**How it showed.** The ledger went on from the old disks without a warning. Counts fell, and the collector deleted pages that only the lost writes had named.

**Cause.** Raft cannot tell that a majority has forgotten.

**Fix.** It was mended by the witness (`internal/ledger/witness`), which keeps a copy of the ledger in the store. Nothing is shown or deleted before the copy has it, and coordinators that convene catch up from it.

**Tests.** `TestOldAndEmptyDisksCatchUpAndFenceTheHolder` and `TestNoCountFallsUnderSeededFaults`. One of the planted bugs of `internal/faulttest` takes the comparison with the store out.

**Cost.** Counts trail by about 100 ms, and coordinators that have lost their quorum to restarts serve only once the store answers.

**Checked independently.** Old and empty disks are among the seeded faults of `internal/faulttest`. What the witness cannot cover has tests that are expected to fail, in `witness/limits_test.go`.
