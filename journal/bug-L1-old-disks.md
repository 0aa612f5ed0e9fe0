# L1: most coordinators returned on old disks, and saved pages were destroyed

**How it showed.** The ledger went on from the old disks without a warning. Counts fell, and the collector deleted pages that only the lost writes had named.

**Cause.** Raft cannot tell that a majority has forgotten.

**Fix.** It was mended by the witness (`internal/ledger/witness`), which keeps a copy of the ledger in the store. Nothing is shown or deleted before the copy has it, and coordinators that convene catch up from it.

**Tests.** `TestOldAndEmptyDisksCatchUpAndFenceTheHolder` and `TestNoCountFallsUnderSeededFaults`. One of the planted bugs of `internal/faulttest` takes the comparison with the store out.

**Cost.** Counts trail by about 100 ms, and coordinators that have lost their quorum to restarts serve only once the store answers.

**Checked independently.** Old and empty disks are among the seeded faults of `internal/faulttest`. What the witness cannot cover has tests that are expected to fail, in `witness/limits_test.go`.

## What no fix can mend
While the store is away, crawls must still start and stop, and an answer waits for it for at most a second. Both open cases follow from that promise.

**A change that is accepted during an outage** can only be on the coordinators' disks. If those are lost before the store is back, no copy is left. The one way out is to refuse the change, which the promise forbids.

**A crawl starts before the store has it.** A store that takes five seconds cannot be told from one that is away until those have passed, and a start is due within two. So some crawls must start unwitnessed.
To hold each start back for up to a second would close the gap only while the store is quick, when it lasts for one upload and the `POST` has not been answered. Every start would pay that upload.
Nothing of such a crawl has been shown as saved, so its pages are uncommitted work, which may be fetched again. To make it again under the same id, that id would have to follow from the request alone, but ids begin with the time at which they were made, and lists rest on that order.

A set of coordinators that another has replaced is in [ledger 9](bug-ledger-9-an-idle-set-served-on.md).
