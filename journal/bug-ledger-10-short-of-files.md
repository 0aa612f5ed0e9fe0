# ledger 10: a sound disk counted as empty if it could not be read just then

**How it showed.** Found by reading, and then shown by tests. A coordinator that had too many open files when it compared logs, or whose database another program had locked for a second, logged "this disk is unreadable, and counts as empty".
If it was alone, or most were hit at once, the ledger was restored from the store, and changes that the store had not yet witnessed were lost.

**Cause.** Every error from reading the log or the database was taken for damage, and the verdict stood until the next convening.

**Fix.** A lack of files or memory, and a lock, now make it say why it waits, and read the disk again after half a second. It still joins a leader if there is one. Any other error counts as damage, as before.

**Tests.** `TestADiskThatCannotBeReadForLackOfFilesIsNotDamaged` and `TestADatabaseThatIsLockedForAWhileIsNotDamaged`.

**Cost.** Coordinators without a quorum do not convene while that lasts on one of them, just as if it were down.

**Checked independently,** by reading. etcd's log passes on the causes of its failed opens, a try that fails shows the others nothing, and a try that succeeds adds no pause. No defect was found.

Both tests fail with the fix undone. With from none to five files to spare, the disk was either read whole or left for the next try.
