# 358. Usage by month

## The problem
Only the bytes now stored were known, and those fall on deletion. A bill needs pages and bytes that are exact after any crash, and counting must add no write to a commit.

## The options
| option | writes that it adds | why not |
|---|---|---|
| A counter for each tenant, advanced by each commit | one for each commit | All of a tenant's workers would conflict on that key. |
| The leader copies each head's growth into the month now and then | one for each running crawl at each turn | It must note for each crawl what it has copied. In the head that conflicts with commits. Months are only as exact as its turns. |
| Add a crawl to its tenant's month in the transaction that retires or deletes it | none for a commit | A tenant's deletions would all conflict on one key, and a crawl of three weeks would fall into one month. |
| **The head lists its periods, and a leaving crawl leaves a receipt** | none for a commit, and one key for each crawl that leaves | Chosen. |

Only the last was built. The others were rejected on paper.

A head already has exact counts. A *period* is a month and a collection, with the counts at which it began. A commit adds one only if either has changed, so an ordinary head grows by 12 bytes and its collection's name. The counts of time add about 12 more.

A crawl leaves the ledger only through `Catalog.forget`, which writes its receipt. The leader adds receipts to one key for each tenant and month. A query sums those keys, the receipts and the heads of one revision, and then waits until the backup has that revision. The parts of a divided crawl have no periods: the root's counts are the crawl's.

The books stay in the ledger. They take about 60 bytes for each collection and month, which is 6 MB a year for 400 tenants with 20 collections each.

## The other figures
- **Storage** is a level. Adding bytes times seconds at each turn would write every tenant's key for ever. So a *gauge* has the level and its time, readers work out the rest, and the leader writes only when the level has changed.
- **Slot time** could have come from the workers' reports to the leader, but those are averages, and are lost with a leader. Each visit's end now says how long it held slots, and the position sums that like any other count.
- **Browser time** comes in each reply of a renderer in the same way.

## Earlier formats
A head without periods counts for the month in which its crawl was made. The leader reads the catalog once, for the crawls that had retired before. It must not count a crawl that retires during that scan, which also gets a receipt. So such a crawl retires with a period, and the scan takes only those without one.

## Checks
`TestEachPageCountsOnceForItsMonthAndCollectionWhateverBecomesOfItsCrawl` mixes commits, moves, months, retirements, deletions, reloads and transactions that land late. It also counts each commit's writes.

`go run ./lab/cmd/lab run accounts` kills workers, the leader and all nodes, and returns the coordinators on old and on empty disks, while crawls are deleted. Each run was on three busy cores.

| run | crawls | deleted | pages, exact | slot-seconds | requests open at the sites |
|---|---|---|---|---|---|
| `accounts` | 217 | 62 | 5,714 | 469 | 517 s |
| the same with `--seed 2`, every crawl in three parts, and hedged starts | 204 | 82 | 5,765 | 491 | 580 s |
| no faults, 25 s | 81 | 76 | 4,053 | 378 | 394 s |
| no faults and no cancels, 20 s | 53 | 19 | 1,479 | 135 | 134 s |

Slot time was expected to be within a few percent. It is for crawls that finish. A cancel loses the visits that are under way, since it commits nothing more. That errs in the tenant's favour, so it was left.
