# Losing a rack: 500 crawls resume at once

The target: recovery p99 of at most 6 s, and at most 1.3 times that of losing one worker.

    go run ./lab/cmd/lab run rack --set duration=110s [--set store.per_second=1500]

2,000 crawls save 5,000 pages a second on 300 worker processes, on one machine of 32 cores. At 50 s one worker is
killed, and at 90 s a rack of 74 or 75, with their disks. The giants that go with it have 1.6 to 3.5 million URLs, nearly
all in the store. The lab's meter stands before a folder, and counts or queues requests. Slots are not short.

| one run each; the audit was clean in all | one worker, worst of 4 | rack p50 | p99 | worst | ratio | reads in 10 s | busiest second |
|---|---|---|---|---|---|---|---|
| no limit | 3.90 s | 4.08 | **4.37** | 5.38 | 1.12 | 4,525 of 104 MB | 2,770 |
| 1,500 requests a second; shared machine, load 52 | 4.58 | 4.45 | **4.76** | 6.15 | 1.04 | 4,556 of 264 MB | 2,153 |
| no limit; shared machine, load 200 | 4.46 | 5.58 | **8.12** | 8.22 | 1.82 | 4,756 of 351 MB | 1,930 |
| eager, no limit | 5.44 | 3.86 | 4.39 | 5.25 | 0.81 | 2,090 of 282 MB | 2,251 |
| eager, 1,500 a second | 4.88 | 4.33 | 4.77 | 6.67 | 0.98 | 2,212 of 241 MB | 2,135 |

The target is met unless the machine is swamped. The ratio is rough: one worker holds four crawls, one of them a giant. In any
10 s before a fault there are about 350 reads, and 3,900 writes of 750 to 900 MB; writes do not rise. In the first two rows,
new crawls meanwhile started within 0.79 and 0.92 s. Crawls elsewhere kept their pace (median 1.00, first percentile 0.91,
least 0.88 and 0.78), and the giants at least 95.7% and 91.7% of their shares in any 30 s. Before Ceph, at `--scale 0.2`
with the limit scaled too and a load of 50, p99 was 4.52 s and the worst 6.40 s.

## Where the time goes
The slowest are giants, because their sites take 1 to 2 s to answer. Without a limit: 3.27 s until the request, nearly
all of it the lease; 1.89 s at the site; 0.22 s to commit and be polled. Reading the state took 18 to 69 ms and 0.2 MB.
Under the limit it takes 1.5 s: 500 logs are some 1,500 reads, giants are placed last, and then make several reads in a row.

## Downloading eagerly did not lose here
Commit f622b13 downloads all of a frontier's objects before it resumes; the next commit removes it. I expected it to be
much slower, and **its times are the same**. A giant read 53 to 104 MB before its first request, not 0.2 to 0.6 MB, but from
memory over loopback that takes 0.1 to 0.3 s. It even makes half as many requests, since a lazy giant fills its window with
about a thousand small reads. We keep lazy reading because the eager cost grows, at about 34 bytes a URL: 2.7 GB at 80 million,
or 22 s of a gigabit link. That is arithmetic; the meter does not limit bytes.

## Sealing was the stampede
With 300 more crawls that end just before the rack goes (`--scale 0.15 --set groups.ending.count=300`, limited, load 20 to 33):

| | the store's queue before the fault | rack p50 | worst of about 70 |
|---|---|---|---|
| sealing as it was | 3.69 s | 8.86 s | two giants had not recovered when the run ended, 20 s later |
| it stops for 6 s when the holders of 50 crawls fall silent | 3.69 s | 6.75 s | 19.06 s |
| each node halves its background calls when one has queued | 0.41 s | 4.86 s | 8.93 s |
| both, as now | 0.35 s | 4.23 s | 5.84 s |

I built the pause first, and thought it enough. But the queue was there before the fault, and came back while giants were
still reading. Both are in `store.Yielding`, and apply to garbage collection too. Warming has a budget of its own.

## What stays
- That last table was not repeated at full size, and the rack falls before the collector has anything to delete.
- Late renewals on a swamped machine set the pause off falsely (1 to 5 times a run). That delays sealing, and a real loss
  within the next 12 s gets no pause of its own.
- Some crawls elsewhere wait once, for a second, about 6 s after the loss. It fits a resumed giant's borrowers filling
  every slot of their worker at once, but that was not confirmed.
