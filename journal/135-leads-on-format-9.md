# 135. Leads on format 9

These were seen once, or only read, by independent checks. None has been reproduced or refuted, so none has a number in [bugs](bugs).

| where | the lead |
|---|---|
| the store | Coordinators compare their stores for only 1.5 s. On a slow store one that leads to a copy may never be outvoted |
| the store | Lost records leave `crawls_damaged` at 0. A download whose base is lost takes 2.9 s for each original to fail |
| the store | A seed list's upload to a slow store took 93 s with three coordinators |
| the replica | A hanging replica may stall `verify`, and a leader that is cut from it may copy nothing. Unsealed extents may count twice against the capacity |
| scope | A script's redirect after five seconds makes another site a seed |
| isolation | Headers of 250 KB cost neighbours 37%. Public replay of huge headers looks unpaid |

That a retry waits while the store denies it a read is no fault. `archive.Earlier.Has` waits as in any outage of the store, and goes on when the read is allowed. Without the answer it would fetch its whole crawl again. Damage and deletion do end the wait.
