# What `fairshare up` owes to the next run

`up` exists so that people can kill things, itself included.

**If it is killed, its nodes live on,** since a supervisor's death should not be an outage. The next `up` then finds the
ports taken. A pid from a file may by then be another program's, and reading `/proc` works only on Linux. Each node
inherits a locked descriptor of its own pid file instead: the lock is held exactly as long as that process lives, so a
locked file names a process that is ours to end. Nodes that someone started by hand from `argv` are not covered.

**After a crash the dead workers' leases are still listed,** under the same names, and would pass for a ready cluster. If
`up` sees any before it starts its workers, it waits one and a half lease times.

**Process groups.** Ctrl-C signals the whole foreground group, which would stop the coordinators while workers still need
them to drain. Groups of their own would instead let nodes escape a script that kills `up`'s group. So they get their
own only when `up` is in a terminal's foreground.

## Many workers

    taskset -c 0-3 fairshare up --data /tmp/c --workers 1000 --racks 10     # time until cluster.json appears

| workers | cores | started | ready after | stopped after |
|---|---|---|---|---|
| 300 | 6 | at once | 1.8 s | 0.3 s |
| 1,000 | 4 | at once | 28 s, 21 s | 1.5 s (first run) |
| 1,000 | 4 | 50 at a time (592dd1d) | not within 50 s, twice | |

The machine had other work. With 1,000 workers the supervisor itself took 70 MB and 2 s of CPU.

**Wrong guess:** the coordinator answered 503 while 1,000 workers started, so we took it for a stampede and started them in
batches. That was worse: hundreds of workers logged trouble with their leases. Most likely four cores simply cannot carry
the heartbeats of 1,000 idle workers and their coordinator; we did not profile it. Batches were removed.
