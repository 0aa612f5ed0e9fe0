# Journal

There is one file for each key decision. It gives the problem and how we knew of it, the options with their numbers, the choice and its price, what failed, and what we guessed wrong.
Later fixes are added to the file of their decision. [docs/architecture.md](../docs/architecture.md) says how things are now, and the reports of checks are in [lab/reports](../lab/reports/README.md).

If you read only five, read [1](01-one-pack-one-commit.md) for how a page is saved exactly once, [7](07-leases.md) for why a dead worker's crawls move and a healthy one's do not,
[9](09-slot-time.md) for what a fair share is, [22](22-how-we-test.md) for why the results can be believed, and [28](28-a-lab-web-like-the-real-one.md) for how they still misled us.

| | the decision |
|---|---|
| 1 | [One pack and one commit for each worker](01-one-pack-one-commit.md) |
| 2 | [Pages are stored in packs first, and sealed into WARC files later](02-packs-and-sealing.md) |
| 3 | [Garbage is found by generation, and ended crawls leave the ledger](03-garbage-and-retention.md) |
| 4 | [A folder or S3, tested against Ceph](04-the-object-store.md) |
| 5 | [The ledger is etcd, inside the coordinators](05-etcd-as-the-ledger.md) |
| 6 | [A coordinator never votes from a disk that might be old](06-the-disk-guard.md) |
| 7 | [Leases are plain keys, which the leader expires](07-leases.md) |
| 8 | [The answer to a cancel waits for the worker, and late requests cannot undo newer ones](08-cancel-suspend-and-patch.md) |
| 9 | [Crawls share slot-time, and the leader divides it across workers](09-slot-time.md) |
| 10 | [The strict cap on slots, and all that it took to live with it](10-the-strict-cap-on-slots.md) |
| 11 | [One gate on the leader keeps all crawls polite together](11-politeness-across-crawls.md) |
| 12 | [Whose turn it is at a shared host](12-turns-at-a-shared-host.md) |
| 13 | [Hostile sites may slow only their own crawl](13-hostile-sites.md) |
| 14 | [Finding a crawl that kills workers, and no other](14-crawls-that-kill-workers.md) |
| 15 | [A frontier of sorted runs in the store, not Pebble](15-the-frontier.md) |
| 16 | [A giant has one holder, which lends its work, and is not split by host](16-lending-against-splitting.md) |
| 17 | [The cost of a page](17-the-cost-of-a-page.md) |
| 18 | [A lost rack, a thousand workers, and fifty thousand pages a second](18-scale.md) |
| 19 | [An HTTP client of our own, which keeps the bytes as they came](19-the-http-client.md) |
| 20 | [Indexes and figures are made by coordinators, on demand](20-exports-and-monitoring.md) |
| 21 | [One secret between nodes, and bounds on what a tenant's calls can cost](21-security-and-versions.md) |
| 22 | [Judging from outside, and faults on a simulated clock](22-how-we-test.md) |
| 23 | [Hosts in trouble](23-hosts-in-trouble.md) |
| 24 | [The store witnesses the ledger](24-the-store-witnesses-the-ledger.md) |
| 25 | [One health report from each worker, and one rule at the leader](25-one-health-report.md) |
| 26 | [A crawl says what it is missing, and a download ends when its site stalls](26-warnings-and-long-downloads.md) |
| 27 | [Folders that show the system, and one owner for each piece of state](27-the-layout.md) |
| 28 | [A lab web like the real one](28-a-lab-web-like-the-real-one.md) |
| 29 | [Hosts that many sites embed](29-hosts-that-many-sites-embed.md) |
| 30 | [One fair queue at a host, and a bound for each address](30-turns-and-addresses.md) |
| 31 | [Slots bound a worker's mean, and each crawl has a bucket and a lag](31-slots-as-a-mean.md) |
| 32 | [A record is indexed as it is captured, and sealed files are merged into volumes](32-index-at-capture.md) |
| 33 | [No tenant can hurt another](33-no-tenant-can-hurt-another.md) |
| 34 | [Millions of seeds, and limits for each host](34-millions-of-seeds.md) |
| 35 | [What a crawl fetches](35-what-a-crawl-fetches.md) |
| 36 | [A browser without a network](36-a-browser-without-a-network.md) |
| 37 | [Which pages are rendered, and who remembers them](37-which-pages-are-rendered.md) |
| 38 | [Stalls through faults that leave a quorum](38-stalls-through-faults.md) |
| 39 | [Revisits and retries look into the earlier crawl's index](39-revisits-and-retries.md) |
| 40 | [Schedules and webhooks live in the ledger](40-schedules-and-webhooks.md) |
| 41 | [Seeing an archive, and shipping the program](41-a-librarys-week.md) |
| 42 | [A cluster that is short of CPU begins less](42-short-of-cpu.md) |
| 43 | [The cost of a polite page](43-the-cost-of-a-polite-page.md) |

## Repeating a measurement
In commands, `lab` is `go run ./lab/cmd/lab`. A command belongs to the code of its time. Those in files 1 to 22 run at f72ae09 unless they name another commit; packages have since
[moved into folders](27-the-layout.md), and some workloads have gone.

"The design" is the plan that we began with. It rested on four *spikes*, which are throwaway programs that we keep in the history:
`git show 4718f21:spikes/ledger/RESULTS.md`, and likewise `frontier`, `objectstore` and `peers`.
Files 23 to 39 began with five more, which tried the system at f72ae09 on a web more like the real one: `git show eb2ae6c:spikes/faults/RESULTS.md`,
and likewise `review`, `shared-hosts`, `slicer` and `rendering`. `git checkout eb2ae6c -- spikes` brings back their code and patches.
