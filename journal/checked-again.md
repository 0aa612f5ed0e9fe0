# Checked again

[The first independent check](checked-independently.md) left two defects. After their fixes (becdc50, 0aa7704) someone
else, who had also written none of the system, repeated it, and read every change that authors had made to their own
fault tests. That found two more defects. Each figure is from a single run.

## On one machine
Each ran at c24aa43, and again at ce71939, after the fixes below. All passed both times. The figures are the second run's.

| run | |
|---|---|
| `lab run pile-up`, with the seed that had failed | worst share in five minutes 97.7%, where it was 62% |
| `lab run odd-mix` | worst share 97.7%, start p99 92 ms, 99.6% of slots busy |
| `lab run odd-faults` | 66,759 pages; 28 crawls taken from frozen workers. The giant had 82% of its share across the faults |
| `lab run garbage` | 59,377 pages, 1,158 downloads |
| `FAIRSHARE_SEEDS=1000 go test ./internal/faulttest` | 3,250 runs |
| `go test ./lab/e2e -run Contract` (the second at ffd5357) | |

## On separate VMs
Not repeated. No run on VMs has passed its audit, and the fixes above are unproven there.

## What broke
1. **A holder that kept its lease, but whose watch failed, ignored a `PATCH` for as long as that lasted.** The test of
   unheard orders cut off everything, so the lease ended the matter. The coordinator's wait for the holder now also tells it
   that a newer version exists, and it begins no request until it has that (829805f). Still open: a holder that can
   renew, and neither watch nor be called; and a cut-off holder when [the first answer to a cancel is lost](answering-a-cancel.md).
2. **A node that had never seen the store idle did not back off enough.** It took the queue for the store's own latency, and
   allowed twice that. With ten such nodes an urgent call waited up to 460 ms, against the test's 300. A factor of 1.5 gave
   319 ms, and 1.25 gave 220 (aff8d4f). The store in that test is simulated, and `rack` was not run again.

## The changes to fault tests

| change | as strict as before? |
|---|---|
| Three checks of `faulttest` (67dfb1f) | Stricter. But each request at the sites excused gate calls of *every* worker; now it does so once (ebe2b15) |
| Half of restarted workers bury their predecessor (537446b) | Yes. A refused `Leave` no longer counts as leaving. The other half still show the planted bugs of leases and loans |
| The audit judges no share on a site with a large robots.txt (cd123e6) | **No.** In `siege` those twelve crawls get 17 to 22% of their share. Its neighbours are then owed what they leave, and fail; by the old audit they pass. With 2.5 GB of rules each, the twelve are hostile and may be slowed. But a file of 1 KB was excused too; now it takes 512 MB in all (dbeb143) |
| A lost spool directory (b335890) | Yes. It must now be made again, and `ErrSpool` is still demanded when it cannot be |
| The store's backoff, with a quiet first call for each node (08b576c) | **No.** It hid 2 above. Nodes now begin in the flood, at five spacings, under the same limits (aff8d4f) |
| Larger giants in `rack` (6f857dc) | Harder. The faults and the checks are the same |
| The sites close idle connections sooner (12380cb) | Yes. No check reads them, and the crawler meets more closed connections. But no run can now show that it keeps too many |
| The simulation passes rests and calls `Announce` (5bfb83b, 00b513f) | Yes. It does what the worker does, and the judge uses neither |
| Shares after losing a worker and the leader | It excused every crawl's 30-second windows that began in the first 70 s. Now only the orphans', and only those that span their 3 s without a holder (a699c75) |
| The test of an unheard `PATCH` (0aa7704) | Yes, and it fails without its fix. It never reached a holder that answers, so two more cuts and three planted bugs were added, which found 1 above |

With the new cuts a crawl that excludes every URL can finish before it is cancelled, and the judge called its pages lost.
It now skips that one check for that one user. Nine planted bugs of leases, loans, fencing and calls were run again after these
changes, and all were caught.
