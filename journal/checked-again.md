# Checked again

[The first independent check](checked-independently.md) left two defects. After their fixes (becdc50, 0aa7704) someone
else, who had also written none of the system, repeated it, and read every change that authors had made to their own
fault tests. That found four more defects. Each figure is from a single run.

## On one machine
All passed at c24aa43 and at ce71939. At 3e4f8ab three seeded runs **failed**, for 3 and 4 below, and so did `garbage`: the shell
that had started it ended while a worker was frozen, and that worker got a signal and drained. An idle cluster does the same.

| last run, each of which passed | | commit |
|---|---|---|
| `lab run pile-up`, with the seed that had failed | worst share in five minutes 97.9%, where it was 62% | 7be422f |
| `lab run odd-mix` | worst share 98.0% | 7be422f |
| `lab run odd-faults`, `lab run garbage` | | 7be422f |
| `FAIRSHARE_SEEDS=1000 go test ./internal/faulttest` | 3,500 runs | d5bc198 |
| `go test ./lab/e2e -run Contract` | | d5bc198 |

## On separate VMs
As before, but with eight cores each, at 3e4f8ab and with `--seed 303`. To `machines` were added 70 crawls whose `delay_ms` was patched
to 300 and back to 100 every 7 s. The leader's rack was lost, a rack was cut off one way, and all nodes died at once, the three racks by loss of power.
Then came 590 s of random faults. Of 2,874 crawls and 663,927 pages, **the audit found no breach**, and no node died by itself.

- Recovery took 11.5 s at p99 for the rack, and 17 to 24 s after power failures everywhere.
- **Three cuts in a row, 5 s apart, stopped almost all saving for about 45 s.** The logs later showed that [the store had stalled](three-cuts-in-a-row.md).
- Five-minute windows, which all span many faults, had 62% of a share at worst and 86% in the median.

## What broke
1. **A holder that kept its lease, but whose watch failed, ignored a `PATCH` for as long as that lasted.** The test of
   unheard orders cut off everything, so the lease ended the matter. The coordinator's wait for the holder now also tells it
   that a newer version exists, and it begins no request until it has that (829805f). Still open: a holder that can
   renew, and neither watch nor be called; and a cut-off holder when [the first answer to a cancel is lost](answering-a-cancel.md). (Both [were closed later](answering-a-cancel.md#two-holes-closed-later).)
2. **A node that had never seen the store idle did not back off enough.** It took the queue for the store's own latency, and
   allowed twice that. With ten such nodes an urgent call waited up to 460 ms, against the test's 300. A factor of 1.5 gave
   319 ms, and 1.25 gave 220 (aff8d4f). The store in that test is simulated, and `rack` was not run again.
3. **A lookup of robots.txt outlived the exclusion of its page**, if it came back from an expired loan (432c7a3).
4. **With a slow ledger and no grace, the collector's floor overtook a commit in nearly every generation**, and one crawl did not finish in
   ten minutes. A worker that this has happened to now names its objects two generations ahead, and so do its borrowers (7be422f, fb7a2c4).
   That seed's run takes 3.3 minutes, where it usually took 5.4 to 6.9.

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
It now skips that one check for that one user. It also excuses a `Retry-After` that only a cut-off borrower saw (d5bc198).
**Nobody else has checked these two changes.** Nine planted bugs of leases, loans, fencing and calls were run again at dbeb143, and all were caught.

## The two excuses, checked independently
Both were wider than they had to be. A user who excluded everything is now excused only the pages that are absent.

The excuse for `Retry-After` was removed, since it let a real defect pass, which is not fixed. A `Retry-After` travels in the end
of a visit, so it is lost with a loan that expires. In one of 60 runs, a holder asked a host again 2.66 s after its cut-off borrower
had been told to wait 3 s. **So the full run of the seeded tests can fail**, in the case "borrowers are cut off"; seed 155 did once. The
remedy to try is for a borrower to tell the gate itself. (It [does so now](passing-on-a-retry-after.md).)
