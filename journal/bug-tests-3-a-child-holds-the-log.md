# tests 3: a process with a ledger ended with status 1 if it started a child at the wrong moment

**How it showed.** The tests of `internal/ledger/member`, and later those of `internal/coordinator/server`, ended with status 1 and no output. The second did so in 3 of 14 runs on busy cores.
Once etcd's errors were kept, its last words were `failed to open WAL: file already locked`.

**The cause.** A member writes a new raft log, closes it, and has etcd open it. An open log is locked. If the process forks meanwhile, the child has a copy of the file, and so of the lock, until it executes.
etcd does not wait for that lock, and ends the process. It takes a process that runs a member and starts others, as tests with a browser do.

**The fix.** `history.write` holds `syscall.ForkLock` while the log is open, so no child can have a copy.

**Which test shows it.** `TestAMemberStartsWhileItsProcessStartsOthers` ended its process in 6 of 6 runs without the fix.

**The cost.** Such a process starts no child while a log is being written, which takes milliseconds.
