# Checked on separate VMs, after the last fix

The check before (`git show a22cef2:lab/reports/05-separate-vms.md`) ended with a fix that had never run on VMs. So an independent check tried that fix, looked for
defects with two new workloads, and then ran the whole check on the final code. The VMs, Ceph's three copies and the commands are as on that page.
Every run is listed, and every archive of a finished run was downloaded. **One storm on the final code failed**, because [our script emptied a majority of the ledger's disks](#the-storm-that-lost-a-majority).
The VMs' speeds vary, and single ones had up to half of their CPU stolen.

## Looking for defects
| workload | commit, seed | crawls | pages | audit | what it found |
|---|---|---|---|---|---|
| `unheard-patches` | 80e91e9, 4401 | 591 | 26,865 | passed | 072a09f works: no short rest among 292 patched crawls, of which 43 changed holder |
| `unheard-orders` | 80e91e9, 7412 | 2,469 | 73,704 | **failed**: politeness | an abandoned `PATCH` undoes a later one |
| the same, once that was mended | e71a056, 7412 | 2,469 | 73,832 | passed | |
| `failing-parts` | 80e91e9, 8522 | 3,310 | 395,231 | passed | a worker with a very slow store is trusted too soon |
| `failing-parts`, disks and links only | fa4acb1, 8523 | 1,903 | 231,380 | passed | a crawl of slow sites needs 200 s to get its share back |
| `failing-parts`, once both were mended | e883215, 8524 | 2,469 | 315,104 | passed | no crawl goes to the slow workers; the share is back in 50 s |
| `calm-then-storm`, the script only | e883215, 5100 | 2,238 | 315,048 | passed | |

`unheard-orders` has nine cuts of 8 s, from the VM with the clients and four workers to the leader's. In the third to fifth those workers are also killed, drained and frozen.
In the last four the leader is killed too, and is then brought back to its VM by restarting the others.

**An abandoned `PATCH` undid a later one.** A client sent `delay_ms: 100` into a cut, gave up after 3 s, and had its 200 from another coordinator. It then set 3,000, and
was obeyed. Six seconds after the cut had healed, its kernel sent the first request again, and the crawl went back to 100. That befell two crawls, and 25 of their requests came too soon. The workers
did as the ledger said, but a user had no way to guard against it. Since e71a056 such changes honour an `Idempotency-Key`. That commit made the lab's client send one, which loosens no check.

**A worker with a very slow store was [trusted again too soon](../07-leases.md#a-later-fix-a-swamped-store-is-not-a-broken-link)**, and was given 19 crawls of healthy workers. They saved nothing for up to 14 s. See 8afb5ea.

**A crawl of slow sites needed 200 s to get its share back.** After fetching had stood still for 25 s, a crawl with a share of 335 slots had 15, and gained a tenth every 6.5 s. It got **44.8%** in
five minutes, where the median was 85%. The planner raises such a crawl ever faster, but began afresh if 6 s had passed, and it waits two latencies and 1.5 s between steps: here 6.4 s. See e883215.

## The whole check
It ran at f7b401c, except for the rack, for which we were refused the VMs, and again at e67d5b3. The seeds were chosen beforehand.

| workload | commit, seed | crawls | pages | audit |
|---|---|---|---|---|
| `unheard-patches`, six cuts | f7b401c, 4411 | 551 | 23,728 | passed |
| | e67d5b3, 4412 | 586 | 26,746 | passed |
| `unheard-orders` | f7b401c, 7421 | 2,553 | 86,068 | passed |
| | e67d5b3, 7422 | 2,484 | 79,417 | passed |
| `failing-parts` | f7b401c, 8531 | 3,751 | 502,243 | passed |
| | e67d5b3, 8532 | 3,901 | 452,028 | passed |
| `rack-on-machines` | e67d5b3, 6042 | 3,214 | 1,576,608 | passed |
| | e67d5b3, 6052 | 3,243 | 1,525,526 | passed |
| `calm-then-storm` | f7b401c, 4301 | 4,901 | 790,217 | passed |
| | e67d5b3, 4302 | | | **failed**, and left no record |
| with the script mended, `--set duration=1000s` | e67d5b3, 4302 | 3,685 | 574,077 | passed |
| its first calm, on other VMs, `--set duration=360s` | e67d5b3, 4302 | 1,398 | 228,312 | passed |

No node died by itself, except coordinators whose disks were full, as the guide says. An operator's setting for a host was mostly obeyed at once, and after up to 7.7 s during cuts and changes of leader.

### The storm
| the script of the check before; the longest time without a new page | f7b401c | e67d5b3 |
|---|---|---|
| the leader's rack is lost | 11.5 s | 11.1 |
| three cuts | 10.7 to 12.3 | 9.3 to 12.0 |
| the power fails everywhere | 23.5 | 26.2 |
| a frozen, old or empty leader, clock jumps, four workers' full disk, 3% loss | no lease ended | the same |
| four minutes of random faults | 17.9 | 23.9 |
| worst share in five minutes: before the faults; after them | 96.0%; 96.1% | 96.3%; 96.2% |
| across them; the median | **76.6%**; 87.7% | **64.7%**; 81.5% |
| start p99: in the calm; over the run | 0.18 s; **7.0 s** | 0.20 s; **10.2 s** |
| `Retry-After`s, all kept | 2,393 | 2,130 |

So shares across many outages, and starts during them, are still missed. At e67d5b3 seven of the random one-way cuts each stopped the saving on all racks for 14 s or more. We did not establish why.
Turns at shared hosts are only a figure here, as those crawls are short: the median was 93% to 95%, and the worst 64% in the calm and 19% across the faults.

### The lost rack
300 workers and six Ceph hosts ran on seven VMs this time. They lost 75 workers, the leader and a Ceph host; only those leases ended. Recovery took **13.3 s** at p99 (10.7 in the median, 13.8 at worst) when the rack returned
after 45 s, and **12.3 s** (7.7; 12.7) when it never did. Other crawls went 6 s without a new page in the median. Starts took 0.35 s at p99 before the loss, and **3.2 to 3.4 s** over the run, of which 3 s are our client's wait at the silent coordinator.
In the second run the store stalled again as the crawls were being cancelled, and some last pages were counted 32 s late. We did not find why.

### Failing parts
Ceph's disks were in memory here, so that a slow disk is ours alone. In the first run of all they were not, and one VM at 60 operations a second stopped all saving for its 40 s.
The store was slowed by a proxy beside the workers. A full disk also lost the room that etcd reserves for its log, so that the next write failed.

| the longest time without a new page among 163 lasting crawls, which is about 4 s in a calm | f7b401c | e67d5b3 | starts, p99, at e67d5b3 |
|---|---|---|---|
| the leader's disk does 60 operations a second; it stays leader | 9.4 s | 10.4 | 11.5 s |
| a follower's does 15 | 4.3 | 4.3 | 1.7 |
| all do 30, for 40 s; no lease ended | 41 | 41 | 39 |
| 40% of packets are doubled, 50% reordered and 1% lost, with 40 ms of jitter | 6.5 | 6.2 | 2.3 |
| the store is 1.5 s away for 4 workers; 3 s for 10 | 5.1; 6.2 | 4.5; 6.4 | 0.2 |
| 12 s away for 2, whose crawls are moved | 15.2 | 14.9 | 0.2 |
| one of three gateways hangs | 4.4 | 4.4 | 0.2 |
| 4 workers upload 8 KB a second on each connection, and are not barred | 28.6 | 20.4 | 0.2 |
| the leader's disk is full | 5.3 | 4.8 | 1.6 |
| two coordinators' disks are full for 15 s; they serve again within 2.1 s of there being room | 17.7 | 18.9 | 14 |
| a rack's VM is erased (f7b401c), or replaced by a new one | 8.4 | 7.6 | 0.2 |

The worst shares in five minutes were **75.9%** and **76.9%**, and the medians 85%, in runs that stood still for 50 and 42 s.

### The storm that lost a majority
The script empties the leader's disk, and finds the leader by asking each VM. At e67d5b3 the next leader took over in 0.24 s, answered late, and was emptied too. The promise is for a minority.
The ledger stopped, as it should, and for six minutes logged that two members had lost their data and that it needed `ledger override`. The random faults then put copies that were a quarter of an hour old on the last good disk, and on an empty one.
**With two old disks of three, the ledger went on from them, without an override or a warning.** The pages counted as saved fell from 334,350 to 73,602, and 215 crawls were paused as damaged. So never put old copies back on a majority.
The script now lets every VM answer before one acts. That change was checked independently, and the run was made again with the same seeds and faults.
