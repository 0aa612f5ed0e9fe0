# A thousand workers on one machine

`go run ./lab/cmd/lab run scaling --scale 100`: 1,000 workers, 10,000 crawls that are each polled every
5 s, 3,000 new ones a minute, and 9,200 pages a second. The machine had 32 cores and nothing else to do; the
store was a folder in memory. One run for each row, with a `duration` of 80 s for the first two and 70 s after.

| | coordinators, cores | start p99 | status p99 | pages per CPU-second | audit |
|---|---|---|---|---|---|
| at first (89d858d) | 3.13, 2.67, 2.45 | 69 s | 2.96 s | 276 | failed: politeness |
| fewer [wake-ups](wake-ups.md); workers yield (f1ec08f) | 2.97, 1.71, 1.69 | 153 ms | 57 ms | 364 | passed |
| [rounds](commit-interval.md) of 2 s; `GOGC` 300 | 2.14, 1.22, 1.22 | 38 ms | 26 ms | 381 | passed |
| and coordinators on four cores (ebbdf28) | 1.85, 1.15, 1.13 | 163 ms | 77 ms | 358 | passed |

- **Workers yield.** The kernel divides a busy machine among threads, so the coordinators queued behind a
  thousand workers that were waiting for them. `up` runs workers under `nice` when they outnumber the cores.
- **Garbage collection** was 15% of the leader. Collecting less often raised its peak memory from 660 MiB to 1 GiB.
- **Four cores** keep the leader under two, as idle ones spin. The tails were worse in that run, although
  the machine's host also held it up seven times as long. It is [now eight](the-leaders-slow-moments.md).

The series, at ebbdf28 (10 and 100 ran side by side):

| workers | pages a second | busiest coordinator | start p99 | status p99 | list p99 | pages per CPU-second |
|---|---|---|---|---|---|---|
| 10 | 88 | 0.11 | 8 ms | 17 ms | 22 ms | 194 |
| 100 | 890 | 0.41 | 9 ms | 22 ms | 23 ms | 322 |
| 300 | 2,800 | 0.91 | 13 ms | 23 ms | 24 ms | 330 |
| 1,000 | 9,100 | 1.85 | 163 ms | 77 ms | 29 ms | 358 |

The cost of a page falls with size because the coordinators' fixed cost is shared. Workers alone saved 532
pages per CPU-second at 10, and 455 at 1,000 (86%).

## What is left
Before the last two steps the leader's profile was 37% gRPC, 18% etcd's applying and 2% the planner. Next
would be to keep workers' renewals, watches and commits away from the leader. It was not built: moving
them after an election would send some to the coordinator that has just died.

## With giants
`lab run thousand` has giants in every spare slot, and loses a quarter of its workers. Each worker now dials from a loopback address
of its own, and the sites are 33 processes, since one may have only 20,000 descriptors. At 8181679 it passed the audit, at 4,860 pages
a second and with the leader at 1.57 cores, so renewals stay where they are. [The results](../docs/results.md) have the figures and the misses.

## What failed
- **Giants on one machine.** `design-target`, cut down to ten slots a worker, collapsed with 69% of the
  machine in the kernel, and crawls lost URLs. Its 200,000 hosts lie behind one address, for which a machine has 28,000 ports.
  With 30 workers and 800 ports (`unshare -n`, and a narrow `ip_local_port_range`) the loss came back:
  a worker's lack of ports counted as a try, so crawls finished without their seeds. Such a URL now waits,
  and keeps its tries: nothing is lost, but small crawls still starve while giants hold the ports. That ended with the change above.
- **Starved machines.** With 500 and 1,000 workers on 16 cores that others were using too, the audit found
  requests up to 4 s after a cancel, and up to six rests that were too short. The sites were starved as well, so
  we did not know whose those were. [We can cause both](answering-a-cancel.md).
