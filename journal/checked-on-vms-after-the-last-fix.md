# Checked on separate VMs, after the last fix

[The check before](checked-on-vms-last.md) ended with a fix that had never run on VMs. So someone who had written none of the system tried that fix, looked for
defects with two new workloads, and then ran the whole check on the final code. The VMs, Ceph's three copies and the commands are as on that page.
Every run is listed, every archive was downloaded, and no run was repeated to get a pass. The VMs' speeds vary.

## Looking for defects
| workload | commit, seed | crawls | pages | audit | what it found |
|---|---|---|---|---|---|
| `unheard-patches` | 80e91e9, 4401 | 591 | 26,865 | passed | 072a09f works: no short rest among 292 patched crawls, of which 43 changed holder |
| `unheard-orders` | 80e91e9, 7412 | 2,469 | 73,704 | **failed**: politeness | an abandoned `PATCH` undoes a later one |
| the same, once that was mended | e71a056, 7412 | 2,469 | 73,832 | passed | |
| `failing-parts` | 80e91e9, 8522 | 3,310 | 395,231 | passed | a worker with a very slow store is trusted too soon |
| `failing-parts`, disks and links only | fa4acb1, 8523 | 1,903 | 231,380 | passed | a crawl of slow sites needs 200 s to get its share back |

`unheard-orders` has nine cuts of 8 s, from the VM with the clients and four workers to the leader's. In the third to fifth those workers are also killed, drained and frozen.
In the last four the leader is killed too, and is then brought back to its VM by restarting the others.

**An abandoned `PATCH` undid a later one.** A client sent `delay_ms: 100` into a cut, gave up after 3 s, and had its 200 from another coordinator. It then set 3,000, and
was obeyed. Six seconds after the cut had healed, its kernel sent the first request again, and the crawl went back to 100. That befell two crawls, and 25 of their requests came too soon. The workers
did as the ledger said, but a user had no way to guard against it. Since e71a056 such changes honour an `Idempotency-Key`. That commit made the lab's client send one, which loosens no check.

**A worker with a very slow store was [trusted again too soon](a-swamped-store-is-not-a-cut.md#one-worker-whose-store-is-very-slow)**, and was given 19 crawls of healthy workers. They saved nothing for up to 14 s. See 8afb5ea.

**A crawl of slow sites needed 200 s to get its share back.** After fetching had stood still for 25 s, a crawl with a share of 335 slots had 15, and gained a tenth every 6.5 s. It got **44.8%** in
five minutes, where the median was 85%. The planner raises such a crawl ever faster, but began afresh if 6 s had passed, and it waits two latencies and 1.5 s between steps: here 6.4 s. See e883215.
