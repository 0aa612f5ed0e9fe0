# Finding a crawl that kills workers, and no other

`recover` does not catch a stack overflow, a panic in an unguarded goroutine, or the OOM killer. Failover
then hands the same page to the next worker, and one crawl can take the whole cluster down.

## A death is not evidence
The first design made suspects of all the crawls on a worker that died alone. On a cluster with one crawl,
three `kill -9` of its holder would have paused it. So an expired lease accuses nobody, which also
disposes of racks, restarts, freezes and partitions without a rule for each. Only the next process in the
dead one's directory accuses, and only from what the dead one wrote (`internal/crash`).

- **Crash output.** Goroutines carry their crawl as a label, and the first in the traceback is at fault.
  `SIGQUIT`, `SIGABRT` and `SIGSEGV` from an operator also print one. We first told them apart by name, and
  the test that sends `SIGSEGV` made a worker blame its own work; the signal's code is what says that it was sent.
  The file lacks the line `fatal error: out of memory`, which goes only to standard error.
- **A note of runaway memory**, written from 92% of `--memory` and withdrawn below it. Our first guess named
  whoever was at work in most tracebacks. Near the limit everyone is, helping the garbage collector: on one
  worker an innocent crawl was put on trial. Now the heap profile names the function that holds most, and a
  crawl whose goroutine is in it scores eight times as much. That case has passed since.

## A child process, not a worker
The design gave a repeat suspect a worker to itself. That takes 64 slots from the innocent, and a cluster of
one worker has none to give. A cell is the same program as a child of the holder, with 4 slots and a lease of
its own that is marked as draining, so the rules for placing and borrowing already leave it out. A trial lasts
5 minutes, doubles with each further strike, and is forgotten an hour later. Only a death in a cell pauses a
crawl, so misleading evidence costs an innocent one some minutes of speed.

    FAIRSHARE_TEST_LONG=1 go test ./lab/e2e -run Poison -v

The triggers are laid over the source with `go build -overlay`. Five innocent crawls run beside each:

| poison | workers | workers lost | paused after | once resumed: paused after, workers lost |
|---|---|---|---|---|
| stack overflow | 1 | 2 | 9.3 s | 2.1 s, 0 |
| stack overflow | 3 | 2 | 9.6 s | 1.2 s, 0 |
| unguarded panic | 2 | 2 | 7.5 s | 2.0 s, 0 |
| endless allocation | 1, and 3 | 2 | 9.6 s and 9.8 s | 3.3 s and 4.1 s, 0 |
| panic in its own work | 1 | 0 | 0.4 s | |
| damaged log | 1 | 0 | 2.6 s | |

Six signals in a row at the holder of a lone crawl, on one worker and on three, accused nobody.

## What it does not do
- A worker that is never restarted on the same directory reports nothing, and nor does one that is killed before it
  can write. [Deaths without evidence](deaths-without-evidence.md) deals with those.
- The allocation in the test is ended by the worker itself, 512 MiB beyond its limit. The kernel's OOM killer
  leaves the same note, but was not used.
- Up to four cells come on top of a worker's slots and memory.
