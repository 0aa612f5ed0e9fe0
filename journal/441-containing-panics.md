# 441. A panic fails only its own work

## The problem
One tenant's merge panicked, and so ended each leader in turn (bug [4701](bugs/4701-long-keys-kill-every-leader.md)). Five places had a `recover`. Over a hundred others in a coordinator started goroutines on tenants' data without one.

## Options
| option | verdict |
|---|---|
| A `recover` where that stack trace ended | The next goroutine would lack it |
| Raise a child's panic again in whoever waits for it | It cannot be mistaken for an error. But it unwinds many more frames, and each may hold a lock |
| Turn it into an error at the goroutine's edge | Chosen, as package `contain`. The error wraps nothing, so it is never damage |

A lint test refuses `go`, `errgroup`, `sync.WaitGroup` and `singleflight` in the packages that work on tenants' data. It lists the few files that have only the node's own loops.
Work that is tried again passes its pause through `contain.Rest`, which makes that a minute after a panic. If a task forgets even `contain.Do`, its tenant stays marked as busy: that work stops, and nothing else does.

The ledger's mirror marks a panic under its lock, and `contain` lets that pass.

## What we had not expected
- Two callers ignored their group's error, since each call kept its own. After a panic they would have answered with rows missing.
- The watchers that cut a download when its token is recalled would have stopped watching. They now treat a panic as a failed check.
- `singleflight` raises a panic again in a goroutine of its own, where nobody can recover it.
- The HTTP server did recover, and logged that at the level `debug`.

A stack overflow, a race on a map and a lack of memory still end a Go process.
