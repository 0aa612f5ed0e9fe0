# 221. A page that kills the job that indexes it

## The problem
The job reads hostile pages and PDFs in a worker that also holds other tenants' crawls. A panic is caught, and costs the page its words. But a stack overflow or the kernel's OOM killer ends the worker, and the leader would give the same job to the next one. Most workers that die during a job die of something else, so a death must not cost an innocent page its words either.

## Options
| design | workers lost to one page | why not |
|---|---|---|
| Only wait longer after each death | without end | The crawl is never indexed. |
| Halve the portion after each death | about 14, for 10,000 pages | Too many. |
| Run the job in a cell, as a suspected crawl is | 1 | A cell is a whole worker with a lease, and is assigned through a crawl's head. An ended crawl has none. |
| **Announce each page after the first death** | 3 | Chosen. |

After one death the portion is read *carefully*: one page at a time, each announced to the leader first. A page during which two more workers die is stored without text. A worker that is drained says so, and its job is not suspected.

The leader keeps this in memory only. A new leader may lose three more workers to a page that was not yet stored. Each such death also makes the crawl's next job wait four times as long, up to a day, which bounds a crawl with many such pages.

`TestAPageThatKillsWorkersCostsThreeOfThemAndOnlyItsOwnWords` in `internal/faulttest` shows it.

[242](242-what-a-search-has-not-read.md) later moved the careful reading into another process.
