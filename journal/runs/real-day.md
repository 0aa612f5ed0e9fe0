# The real day

Checked independently, from outside, on [a lab web like the real one](../28-a-lab-web-like-the-real-one.md). Each run had a VM of 8 cores, which carried the cluster, its store, the web and the clients.

**At e8421ce† every small crawl finished, and was complete. Stretch at p99 was 1.06 once warm, and 1.06 after the leader was killed.** The targets are 1.2 and 1.5.

## Twenty minutes at 300 crawls a minute
    lab run real-day --set 'groups.*.site.kb=8' --seed 2

Each minute brings 300 crawls of 100 to 400 pages and 30 of 5 to 50 pages, at default settings, and 30 that are seeded at popular sites. Ten giants and 400 endless crawls run beside them,
on 30 workers. The first six minutes are the warm-up, and the leader is killed after 13. Pages are 8 KB and not the standard 30, to fit the disk.

| | before | a3cce49†, seed 1 | e8421ce†, seed 2 |
|---|---|---|---|
| small crawls that finished | 47% | all 7,226 | all 7,227 |
| archived, of what finished crawls could have | 96.9% | 100% of 1.69 million URLs | 100% of 1.67 million |
| small crawls running after 8, 12, 16 and 20 minutes | 2,248, and rising | 1,659, 1,734, 1,688, 1,724 | 1,558, 1,678, 1,652, 1,666 |
| stretch once warm: p50, p99, worst | unfinished at p50 | 1.02, 1.13, **55** | 1.00, **1.06**, 1.83 |
| p99 of those that began or finished within two minutes of the leader's death | | 1.09 | 1.06 |
| p99 of the crawls of 5 to 50 pages alone | unfinished | **8.65** | **1.37** |
| p99 of those submitted in the warm-up | | 1.62 | 1.51 |
| p99 of those seeded at one host with others, which are counted apart | 2.13 | 2.62 | 2.14 |
| start at p99: the main group of small crawls | | 0.36 s | 0.37 s |
| start at p99: all, with sites whose names are slow or fail for up to 30 s | | 6.3 s | 2.8 s |
| usable slots busy; the worst share in five minutes | | 97.0%; 91.2% | 99.4%; 91.7% |
| pages per CPU-second, with the clients' polling | 550 | 512 | 471 |
| the largest coordinator | 503 MiB | 581 MiB | 854 MiB |

"Before" is 2fa3248†, which is f72ae09 with `--resolver` and a time-out for connecting. It ran on a busy machine, with eight minutes of arrivals and eight more to finish, and no fault.
Its 47% is of the 2,210 crawls that had one and a half times their ideal before the run ended. A fifth of its archives were checked. At the tag manager, 70% of its requests were for robots.txt.

The worst stretches come from a third party that drops packets. At a3cce49† crawls queued there to time out one after another, for up to ten minutes. At e8421ce†
it costs a crawl up to about 20 s, which shows only in the shortest. No run left out a crawl for want of a share.

## Again, after the rules for trouble had changed
The same command, on VMs of 8 cores. The last two ran at the same time, on separate VMs.

| program and seed | cd99025†, 4101 | 11903b4†, 4101 | 11903b4†, 4102 |
|---|---|---|---|
| small crawls that finished; the URLs that they could have had and do | all 7,251; 100% | all 7,251; 100% | all 7,029; 100% |
| stretch at p99 once warm; after the leader's death; of the tiny crawls | 1.04; 1.04; 1.03 | 1.05; 1.05; 1.03 | 1.05; 1.05; 1.23 |
| start at p50; at p99, with the names that are slow or fail | 26 ms; 2.9 s | 41 ms; 2.9 s | 67 ms; 2.8 s |
| the worst share; the worst turns at a shared host; slots busy | 95.0%; 93.4%; 99.6% | 94.2%; 91.4%; 99.1% | 93.7%; 94.9%; 98.9% |
| pages per CPU-second | 462 | 417 | 346 |
| the audit | **fails** | **fails** | passes |

Each failure is one URL that always answers 503, of which the site saw two tries and not three. [A connection that the site was closing](../19-the-http-client.md#telling-a-stale-connection-from-a-site-that-hangs-up) seems to have taken the other.

## 3,000 crawls a minute
`lab run real-rush`, with the program of 81c2681†. This is less than the target asks: the crawls have 10 to 40 pages, arrive for 12 minutes, and a quarter of the archives were checked.
The third parties see as many new crawls as at the design target. The VM was overloaded for much of the run.

| | |
|---|---|
| finished | all 36,230, and the 9,015 archives that were checked are complete |
| running, after each tenth of the time | 2,555, 3,348, 2,613, 2,432, 1,786, 1,807, 1,709, 1,753, 1,685, 1,632 |
| stretch once warm: p50, p99, worst | 0.99, 1.16, 2.39 |
| p99 after the leader's death | 1.15 |
| p99 of those submitted in the six minutes of warm-up | **7.44** |
| start at p99 | 0.98 s |
| the widest host | 180 connections, at 60 requests a second |

Hosts widen by one connection a second, so a cluster that knows none of them needs about six minutes to catch up with this rate.

## Hosts that must be treated gently
`lab run fragile-hosts`, in which a worker, the leader and then all nodes are killed. The figures are from the sites' log, with seed 3 at e8421ce†. The audit passed with and without the crashes,
and with seed 1 at a3cce49† too.

| | before | with crashes | without |
|---|---|---|---|
| a small site that fifty crawls want | one connection | one connection | the same |
| a host that four sites embed | one connection | one connection, 0.9 requests a second | one, 1.0 |
| a host with a `Crawl-delay` of 2 s, which twenty embed | one connection | one connection, 0.5 requests a second | the same |
| a host that serves 4 a second, which a hundred embed | most crawls unfinished | 3.3 a second, 1.58 times as slow as when idle (p99 6.0) | 1.56 |
| a host that answers 429 beyond 12 a second | most crawls unfinished | 7.1 a second, 0.4% refused | 0.3% |
| a weak server with 200 sites on one address | **39 times** as slow | **1.32 times** (p99 3.0) | 1.31 |
| a platform that gets 120 new crawls a minute: stretch p50, p99 | 0.96, 1.11 | 1.10, **2.01** | 0.99, **1.93** |

The weak server meets its target of 1.5 on average, and not at every moment. **The platform does hold crawls up while it is new.** Its bound starts at 8 connections and grows by one a second,
so the crawls of its first 100 s are slowed, and later ones are not. In `real-day`, where it has 4% of the crawls, its stretch at p99 is 1.03.
After all nodes were killed it had 96 requests open at once, against 36 without the crash. That is within its width, but a site would notice it.

† This is [lost](../README.md#lost-commits). 6dab2e5 is the first later commit that exists.
