# 52. One tree of accounts for a worker's memory

## The problem
A worker's memory was cut into six fixed parts. Frontiers, pages and robots.txt each had their own formula for a fair part, and none knew weights.
Spans and frontiers could be allowed 125% of their part, and a crowd of tenants cut a large crawl's window to under 200 hosts. A simulation had peaked at three times the frontiers' part, and [nobody knew why](15-the-frontier.md#h3-ordinary-crawls-took-a-worker-beyond-its-memory).

**The peak.** We repeated that simulation at 2d4cedb: 100 frontiers in 18 MiB, each of which does one URL a second and finds three, for 1,500 s. At the highest load that we logged, 238%, 41 of the 43 MiB were URLs that had been read ahead.
A frontier's budget was its fair part *or what the others leave*. So the same free bytes were allowed to all 100, and each may read 512 KiB ahead: 100 times that is 278% of the pool.

## The design
`share/memory` has one tree of worker, tenant and crawl, with 54% of the worker's memory. A tenant weighs as much as its heaviest crawl, within its `total_weight`, so more crawls gain it nothing.
Memory is sorted by how it comes back. What is in transit stops its crawl's fetching, state makes its crawl spill or wait, and frontiers and caches keep within allowances whose sum is what the others leave.

Options that we weighed, and did not build:
- **One division by use**, as for slots. Among 1,000 equal tenants that gives the large crawl 200 KiB, which is a window of 37 hosts. But a crawl of one host gains only fewer flushes from memory, and a polite one of many hosts gains its speed. So a request has a need and a want, and all needs are met first.
- **Stopping crawls while the sum passes the limit.** State and floors can keep it there for ever. Only memory in transit stops fetching, since it always drains.
- **Counting pages without a ceiling.** A page turns into three times as many bytes of frontier after it has been fetched, when it is too late to stop.

Dividing among 1,000 crawls takes 0.4 ms (`go test ./internal/share/memory -bench .`), so it is done twice a second, and whenever a 32nd of the limit has changed.

## Accounts against the heap
`go test ./internal/partition -run OnTheHeap -v` drops a partition, and compares what the heap loses with its account, in KiB.

| | heap | account, at first | now |
|---|---|---|---|
| a small frontier; a spilled one | 735; 2,162 | 850; 2,419 | 852; 2,422 |
| 2,000 hosts in trouble | 6,269 | **3,564** | 5,613 |
| 1,000 long seeds | 4,288 | **1,110** | 4,713 |
| 300 long robots.txt; 2,000 pages that await renders | 3,071; 1,082 | 2,513; 954 | 2,672; 956 |

Seeds, tasks, the history of failures and the log's last pieces had been in no budget.

## What went wrong
- **Growth on trust.** At first a frontier whose request had been met could grow until the next division. One worker of 512 MiB, with 1,000 crawls whose first pages have 8,000 links each, peaked at 449 MiB that way, so we thought it safe.
  A later build, on busier cores, peaked at 586 and 736. Each newcomer took 2 MiB before it was cut back, and all those then flushed together, with 250 MiB of buffers that no account held.
  Growth now comes only out of room that the last division left. That alone gave 450 MiB. With bounds on concurrent flushes and encodings too, it was 445 and 446; 2d4cedb has 447. The collector's target decides all of those figures. In one profiled run the live heap was at most 267 MiB.
- **A third for transit was too much.** Responses that wait for the CPU fill any ceiling. In one run each of `lab run cost`, a worker peaked at 265 MiB at 2d4cedb, at 274 with a third, and at 243 with a quarter.
- **A giant took more.** It peaked at 158, 170 and 176 MiB, against 148, 146 and 165 before, in alternate runs. Profiles showed more URLs in its window, though its budget should be the same, and we did not find out why. No crawl needs so many, so a frontier now reads at most 12 MiB ahead, or 2 KiB for each host.

| three runs, side by side on three cores | the worker's peak, MiB | pages for each CPU-second |
|---|---|---|
| before adef566 | 205, 176, 203 | 347, 328, 325 |
| adef566, with that bound | 159, 149, 164 | 352, 334, 337 |

The older build's peaks differ by 50 MiB between the two series, so this shows only that the new one is no worse. It is a frontier of 2 million URLs, and not the workload's 80 million:

    lab run giant-frontier --set warmup=5s --set duration=70s --set drain=2m --set cluster.workers=2 --set cluster.coordinators=1 \
      --set groups.giant.max_pages=20000 --set groups.medium.count=40 --set groups.small.per_minute=60 --set 'faults=[]'

## What it does not do
The disk for large responses and the CPU keep their own divisions. A borrower's account has weight 1, since it is not told its tenant's `total_weight`.
Pages in transit go to whoever asks first until they reach their ceiling. The code is no shorter than what it replaced.
