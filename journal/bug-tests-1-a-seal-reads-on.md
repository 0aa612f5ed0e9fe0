# tests 1: a seal went on calling the store after a read had failed

**How it showed.** In one of 500 new seeds of `TestOutageEvictsNobodyAndEndsWithoutAStorm`, a worker made 260 calls to the store in one second. The bound is 120.

**The cause.** `draft.read` in `internal/archive/seal.go` started a read for every remaining span, although the first failure had ended their context.

**The fix.** A read whose context has ended is not made.

**Which test shows it.** `TestASealStopsReadingOnceAReadHasFailed`, which counted 640 reads without the fix.

**The cost** is none.
