# 95. A warm window, frames on demand, and a cgroup for each jail

## The problem
A profile gave a site's scripts 5% of a render's CPU, and our own polling of `/proc` 13%. A news page finished 0.7 to 1.1 s later with a renderer than without. [Decision 36](36-a-browser-without-a-network.md) had refused to use a tab twice, because crawls would share a process. Within one crawl they need not.

## What each change gains
A script drove Chromium through 20 loads of a React page in one tab, with three frames each. These are single runs on a busy machine, where runs differ by a quarter.

| | CPU-ms a load |
|---|---|
| the same tab | 228 |
| and no new frame host for each document. Each row below adds one thing to this | 199 |
| a blank page between loads | 218 |
| a window of 8 by 8 pixels | 162 |
| **frames only when we ask, and not painted** | 139 |
| such frames, but painted | 171 |
| **scripts stay in the cache** | 142 |
| graphics and network in the main process | 183 |

Five settings of V8 made no difference that we could see, and drawing without a compositor's thread hangs. The full Chromium cannot draw on demand, and still paints.
We did not measure these apart: no frame for a page that has not changed, ending a page with `document.open` in place of a blank one, and keeping the files of `/proc` open. Reading those is still 5 to 6% of a crawl's CPU.
A process's CPU clock would be cheaper, but it does not show a thread that waits for a core.

Whole crawls with `fairshare crawl --delay 100ms`, clicks included, cost this at 126b827. We ran them in turn, three times, on five cores of a busy machine, and counted all processes with `perf stat`.

| CPU-seconds a page | | target |
|---|---|---|
| Next.js at 2d4cedb, which clicks nothing, 45 pages | 1.02, 0.97, 0.81 | |
| Next.js, 49 pages | 0.46, 0.42, 0.41 | 0.34 of the first row: 0.35, 0.33, 0.28 |
| React with GraphQL, 50 pages | 0.30, 0.33, 0.31 | a quarter of it: 0.26, 0.24, 0.20 |

**Both miss their targets.** Each page still takes two rounds, of about 0.14 CPU-seconds, and a third of the total is our own process with its whole cluster. One round would need a page to be kept alive while its misses are fetched.

The news page waited because its first round began only when its last picture was saved. That round now waits for all but pictures, and gets blank ones. It takes 4.0 s with a renderer in three runs, and 4.1 s without in one.

## What we got wrong
- **That navigating always loads.** From `#/a` to `#/b` it only scrolled the ended page, and a manual silently lost its routes. `go test ./lab/sites` showed it, but only after 86c6b2e had been committed.
- **That an ended page is quiet.** Next.js answers a cancelled request by leaving, and the error page took the warm process with it. Stopping that, and remembering which links' data is saved, brought 38 CPU-seconds down to 22.
- **That a page's clock could be a fixed offset from the window's.** A load takes 10 ms more or less of virtual time, which changed URLs between rounds. It now starts when the page first reads it.

## Hostile pages
A renderer that has a cgroup to itself moves into a child of it, and starts each jail in another, with bounds on memory, threads and cores. We take none that other processes share, and none of version 1.
`TestAJailIsChargedForMemoryThatItHasNotMapped` passed so twice, as an ordinary user under Linux 6.1 in QEMU. CI has no such cgroup, and the unit's `Delegate=` has not been tried under systemd.
Without a cgroup, the watchdog now also counts a page's workers.
