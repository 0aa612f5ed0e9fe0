# tests 3: a process with a ledger ended with status 1 if it started a child at the wrong moment

**How it showed.** The tests of `internal/ledger/member`, and later those of `internal/coordinator/server`, ended with status 1 and no output. The second did so in 3 of 14 runs on busy cores.
Once etcd's errors were kept, its last words were `failed to open WAL: file already locked`.

**The cause.** A member writes a new raft log, closes it, and has etcd open it. An open log is locked. If the process forks meanwhile, the child has a copy of the file, and so of the lock, until it executes.
etcd does not wait for that lock, and ends the process. It takes a process that runs a member and starts others, as tests with a browser do.

**The fix.** `history.write` holds `syscall.ForkLock` while the log is open, so no child can have a copy.

**Which test shows it.** `TestAMemberStartsWhileItsProcessStartsOthers` ended its process in 6 of 6 runs without the fix.

**The cost.** Such a process starts no child while a log is being written, which takes milliseconds.

## Once more
With that fix, the tests of `internal/coordinator/server` ended in the same way once, on busy cores, in the test that follows the one with a browser.
When a process first starts or finds another, Go tries out pidfds with a child of its own, and does not take `ForkLock` for that.
A small program that locks and closes a file under `ForkLock` while it starts its first child found the file locked in 423 of 1,000 runs, and in none of 1,000 if it had called `os.FindProcess` before.
So `history.write` now makes that call first. That this child was the one in the failed run is inferred, and was not seen.

`TestGosOwnFirstChildComesBeforeAMemberWritesItsLog` fails without the call. The cost is one short-lived child in a coordinator's life.

**Checked independently,** by reading. Go makes that child once, and a second caller waits until it is gone. No other code of the program makes a log, and the coordinator's systemd unit allows the calls for pidfds. Nothing was found.
