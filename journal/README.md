# Journal

One page for each decision: the problem, what was tried, the numbers with the commands that repeat them, and what we
guessed wrong. A page tells how things stood when it was written; [docs/architecture.md](../docs/architecture.md) tells
how they stand now, and explains the words. Two were renamed: the gate's *loan* of a host is now a *charter*, and a `Retry-After`'s *hold* an *embargo*.
The `.proto` files keep the old names.

"The design" is the plan that we began with. It rested on four *spikes*, throwaway programs that are kept in the history:
`git show 4718f21:spikes/ledger/RESULTS.md`, and likewise `frontier`, `objectstore` and `peers`. In commands, `lab` is
`go run ./lab/cmd/lab`.

## Start here
1. [One pack, one commit](one-pack-one-commit.md): how a page is saved exactly once.
2. [Leases and the reaper](leases-and-the-reaper.md): why a dead worker's crawls move, and a healthy one's do not.
3. [Slot-time, not requests](slot-time-not-requests.md): what a fair share is.
4. [Runs, not Pebble](frontier-runs-not-pebble.md): the largest departure from the design.
5. [Judging from outside](judging-from-outside.md): why the results can be believed.

## Saving pages
| | decided |
|---|---|
| [One pack, one commit](one-pack-one-commit.md) | A worker uploads one object and runs one transaction for all its crawls, each fenced by itself |
| [The commit interval](commit-interval.md) | One second, and up to five when the ledger is slow or has very many crawls |
| [A log in four pieces](log-in-four-pieces.md) | Pieces merge by the ski-rental rule, so a resume is four reads at any age |
| [Packs, or WARCs written once](packs-or-warcs-written-once.md) | Both were built. Packs stay, although every byte is written twice |
| [Sealing](sealing.md) | Any worker copies records into WARC files, with no lease and no disk |
| [Garbage collection](garbage-collection.md) | A floor on generations, which commits check, and not an object's age |
| [The store needs slack](the-store-needs-slack.md) | Three long runs filled their disks: running crawls took about twice their archives |
| [Repacking](repacking.md) | Holders store each minute of their slow crawls again, which frees the packs and saves most reads |
| [Retention](retention.md) | Ended crawls move from the ledger to the store |
| [Lists without the store](lists-without-the-store.md) | Each coordinator recalls the crawls that it saw retired, which costs less than keeping them in the ledger |
| [The object store](object-store.md) | A folder or S3, tested against Ceph; uploads are signed whole, and hedged within a budget |

## The ledger, and failures
| | decided |
|---|---|
| [etcd as the ledger](etcd-as-the-ledger.md) | One etcd group, inside the coordinators, is enough |
| [The mirror, and group commit](mirror-and-group-commit.md) | Coordinators decide on a copy in memory, and send etcd batches to check |
| [The disk guard](the-disk-guard.md) | A coordinator never votes from a disk that might be old |
| [Admission](admission.md) | Any coordinator admits a crawl in one transaction, and limits are still exact |
| [Leases and the reaper](leases-and-the-reaper.md) | Plain keys, because etcd's own leases evicted healthy workers |
| [Ending a dead lease](ending-a-dead-lease.md) | A restarted worker proves its predecessor dead, and does not wait out its lease |
| [Answering a cancel](answering-a-cancel.md) | The answer waits until the holder has stopped |
| [Aborts under starvation](aborts-under-starvation.md) | Lapsed loans cut slow requests short; two remedies gained too little |

## Fair shares, and politeness
| | decided |
|---|---|
| [Slot-time, not requests](slot-time-not-requests.md) | A crawl pays for the time that its requests are open |
| [Local and global fairness](local-and-global-fairness.md) | The leader divides all slots; large crawls borrow other workers, and small ones move |
| [Headroom and aborts](headroom-and-aborts.md) | A new crawl needs both a few idle slots and the right to abort a slow fetch |
| [Keeping slots by forecast](keeping-slots-by-forecast.md) | Steady sites free slots in bunches, so the slicer foresees when a polite crawl will be back; this replaced most of the headroom |
| [Shares on small workers](shares-on-small-workers.md) | Longer turns at shared hosts, polite crawls that share a kept slot, and a grant that named the wrong weight |
| [Misses among ten thousand](misses-among-ten-thousand.md) | Seven causes of shares under 90%; slow crawls are not lent in fractions; what outages leave of the promise |
| [Loans and tickets](gate-loans-and-tickets.md) | A host that one crawl wants is chartered to it; one that several want is given out turn by turn |
| [Politeness through faults](gate-through-faults.md) | A new leader relearns who has which host, and assumes the worst of leases that were lost |
| [Starts through faults](starts-through-faults.md) | A gate lists hosts in the ledger before it gives them out, so that the next need not wait for dead workers to grant the others |
| [Passing on a Retry-After](passing-on-a-retry-after.md) | Whoever sees one tells the gate, through any coordinator and without a lease; and what no system could promise |
| [Waiting at a shared host](waiting-at-a-shared-host.md) | Connections are staggered where limits differ, and turns grow where messages are slow |
| [Shares at a shared host](shares-at-a-shared-host.md) | A crawl that is ahead gives way to one with a longer delay; a slot is kept for the next turn; three ways in which one crawl starved |

## Keeping crawls apart
| | decided |
|---|---|
| [A siege of hostile sites](a-siege-of-hostile-sites.md) | Slow pages take short turns at the CPU, and links, spool files and robots.txt have bounds |
| [Where the neighbours' time went](where-the-neighbours-time-went.md) | Computing waits for a real poll of the network; `--memory` has a floor; a worker with a full disk loses its crawls |
| [Poison and cells](poison-and-cells.md) | Only a dead worker's own evidence accuses a crawl, which is then tried in a child process |
| [Deaths without evidence](deaths-without-evidence.md) | A crawl whose holders keep dying sits out ever longer, and is never paused for it |
| [A swamped store is not a cut](a-swamped-store-is-not-a-cut.md) | Long waits that end by themselves, here and there, make the leader more patient |
| [Orders that arrive late](orders-that-arrive-late.md) | A crawl remembers the keys of its last changes, so an abandoned try cannot undo a newer one |
| [Tries across holders](tries-across-holders.md) | The head carries the failed tries of a few URLs, so that a crawl that moves does not begin them again |
| [Bounds for each tenant](api-bounds-per-tenant.md) | A tenant's calls wait behind its own, and are charged by their size |

## The frontier
| | decided |
|---|---|
| [Runs, not Pebble](frontier-runs-not-pebble.md) | Sorted runs of our own in the store, since Pebble needed more than a worker's core |
| [Queues and hosts](frontier-queue-and-hosts.md) | One queue sorted by host, and a record for each host in place of tombstones |
| [Hash and compression](frontier-hash-and-compression.md) | Fingerprints by GMAC and AES; blocks by S2 |

## The cost of a page
| | decided |
|---|---|
| [Beside Heritrix and Wget](the-cost-of-a-page.md) | The comparison, where the CPU goes, and three savings not taken |
| [The HTTP client](fetch-client.md) | Our own, for the bytes as they came and no hidden retries |
| [Finding links](links-scanner.md) | A scanner and a resolver of our own, with the libraries as oracles |
| [Compression levels](warc-compression-levels.md) | The cheapest level that stays within 15% of gzip's default, by a record's size |
| [A deflate for short records](a-deflate-for-short-records.md) | An encoder of our own under 64 KiB, for a quarter less time |
| [Wake-ups](wake-ups.md) | Coarser timers and fewer rounds of raft, and not fewer calls |

## Scale
| | decided |
|---|---|
| [The baseline](baseline.md) | The first working version, run alternately with a later one |
| [Lending against splitting](lending-against-splitting.md) | Both were built. A giant has one holder, which lends its visits, and is not split by host |
| [A giant on real processes](a-giant-on-real-processes.md) | Resuming at 86 million URLs, when an ending waits for the sieve, and what neighbours feel |
| [Losing a rack](losing-a-rack.md) | Frontiers are read lazily, and sealing gives way while 500 crawls resume |
| [A thousand workers](a-thousand-workers.md) | What it took to run them on one machine, and what still fails there |
| [The leader's slow moments](the-leaders-slow-moments.md) | Calls wait while it collects its heap, so it may use eight cores; logs are read at a pace |
| [Fifty thousand pages a second](fifty-thousand-pages-a-second.md) | The design target on 32 VMs: Ceph's index, a collector that fell behind, and a reset that is sent only once |

## Users and operators
| | decided |
|---|---|
| [Exports on demand](exports-on-demand.md) | A coordinator makes indexes, logs and WACZ when asked, so that no page pays for them |
| [Truncated records](warc-truncated-records.md) | They keep the site's bytes, even where a validator objects |
| [Watching the promises](watching-the-promises.md) | Coordinators measure from their mirrors; workers have no metrics of their own |
| [Supervising a local cluster](supervising-a-local-cluster.md) | Nodes outlive `up`, and the next `up` finds them by their locks |

## Security
| | decided |
|---|---|
| [Between nodes](node-security.md) | Mutual TLS with one key, derived from one secret |
| [Mixed versions](mixed-versions.md) | A rolling upgrade lost saved pages, so nodes whose formats differ cannot connect |
| [Validate what is decoded](validate-what-is-decoded.md) | A request is decoded once, so the handler gets what was checked |
| [A dashboard without cookies](dashboard-without-cookies.md) | The token travels in a header, no text becomes markup, and downloads use signed links |
| [Attacking the API](attacking-the-api.md) | Six ways to do harm, and their fixes |

## Testing
| | decided |
|---|---|
| [Judging from outside](judging-from-outside.md) | The lab imports none of the system, and judges by what clients and sites saw |
| [Seeded fault tests](seeded-fault-tests.md) | Whole clusters on a simulated clock, what they found, and the bugs planted to test them |
| [Checked independently](checked-independently.md) | What broke when someone who wrote none of the system held it to its promises |
| [Checked again](checked-again.md) | The same after the fixes, and whether the changes to fault tests left them as strict |
| [Three cuts in a row](three-cuts-in-a-row.md) | The stall of 45 s was the store's, and our client is back as soon as a plain one |
| [Checked by the guide](checked-by-the-guide.md) | The operator's procedures on real processes, an upgrade that lost pages, and shares that small workers miss |
| [The last check](checked-last.md) | Everything on one machine again with new seeds, a review of the changed tests, and a flaw in the audit |
| [Checked on separate VMs, a last time](checked-on-vms-last.md) | Faults under load with Ceph, a lost rack with 300 workers, and a rest that a new holder cuts short |
| [Checked on one machine, after the last fix](checked-after-the-last-fix.md) | The whole check twice with new seeds, a popular host that idled, an attack on the gate's inventory, and a review of the changed tests |
| [Checked on separate VMs, after the last fix](checked-on-vms-after-the-last-fix.md) | Orders that go unheard or arrive late, slow and full disks, a slow store, and the whole check on the final code |
| [Checking what was unproven](checked-the-unproven.md) | Damaged objects, bad gateways, a full store, the ends of each allowance, and orders that race faults |
| [Ports for local clusters](ports-for-local-clusters.md) | A port is held by a token for as long as its cluster lives |
| [Tests that fail by chance](tests-that-fail-by-chance.md) | Every test run over and over on crowded cores, and the defects behind the failures |
| [Who pays for idle slots](who-pays-for-idle-slots.md) | Every crawl alike, which mends shares on workers of eight slots, and not on smaller ones |
| [Catching up](catching-up.md) | A giant that lost its borrowers to a pause, a crawl that is owed all its connections, and how little of an outage can be repaid |
