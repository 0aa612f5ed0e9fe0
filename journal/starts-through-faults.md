# A new gate grants at once the hosts that nobody was using

## The problem
Promise 4 was missed through larger faults: start p99 was 4.7 and 4.9 s in `bad-week`. To see which fault costs what,
`starts-in-faults` submits ten crawls a second, each for a site of its own, through one fault after another.

    go run ./lab/cmd/lab run starts-in-faults --out run

The slowest start in seconds, and in brackets how many took over 2 s, of the 100 crawls around each fault. One run each, on a busy machine.

| fault | before (da60950) | with the inventory alone | with all, two runs |
|---|---|---|---|
| the leader, or half the workers, restart | 0.6 | 0.5 | 0.5; 0.5 |
| a rack is killed | 0.5 | 0.3 | 0.8; 0.4 |
| a rack freezes | 3.1 (1) | 3.0 (1) | 2.9 (1); 0.5 |
| the leader is killed | 1.2 | 0.6 | 1.0; 0.7 |
| a rack and the leader are killed together | **5.1 (31)** | 2.5 (3) | 5.0 (1); 4.9 (1) |
| the leader a second after the rack | **5.0 (30)** | 0.9 | 0.8; 1.5 |
| the leader freezes | 3.1 (10) | 3.1 (11) | 3.1 (6); 3.2 (14) |
| a rack and the leader freeze | **4.8 (30)** | 3.1 (11) | 3.1 (13); 3.2 (17) |

There were three causes.

1. **A new gate granted nothing until every lease had reported or ended.** A dead worker's lease ends an election and 4 s after the
   leader's death. Every crawl of those 5 s started at the same moment, on whatever worker.
2. **A newcomer on a dead worker** is moved after a second of silence, but a new leader counted that from the end of the leases' grace: 2 s after the election.
3. **A POST to a silent coordinator** waits for the client to give up. The lab's client does after 3 s; ours did after 15.

A fourth guess was that the first request waits for the store. A new partition does no I/O, and these runs had no stall of the store, so they do not test it.

## The gate: options
The wait cannot simply be dropped: the planted bug "a new gate does not wait to relearn" breaches politeness. An unheard worker may have a charter for any
host, and a deposed gate may still be giving it more. Only the last of these options was built.

| option | why not |
|---|---|
| End dead leases sooner under a new leader | A lease must stand for 3 s, so the first crawls would still be late. And the grace is what [prevents mass evictions](leases-and-the-reaper.md) |
| Infer a worker's hosts from its crawls' scopes | Embeds and a seed's redirect reach any host |
| Workers list their hosts in their renewals | The list is half a second old, unless each new host waits for a renewal |
| **The gate lists a host in the ledger before it first gives it out** | Chosen. It costs a write on the way to each start |

## The inventory
`internal/gate/inventory.go`. A write is fenced by the epoch, and a new leader reads after its own epoch is written. So a host that the inventory lacks was not in use, and a
deposed gate can no longer give it out. The old gate had no memory of such a host, and would have granted it at once; so does the new one.

- It holds four bytes for a host, and not who has it. Hosts that are in use wait as before, whoever uses them.
- Additions are batched, at most 100 writes a second. A write is a fresh list if the last such is 5 s old. At first that was 30 s, and a crawl in `bad-week` waited 4.5 s
  for a host whose last request was 25 s old.
- A gate passes on what it inherited until it has heard every lease.
- **In doubt, every host counts as listed**, which is the old behaviour: beyond 100,000 hosts; if the term just before wrote nothing, as an older release would not; and if this
  coordinator has seen no leader at work, as after a restore. Older releases ignore the keys, so the format stays.

The price, in `lab run start`, five pairs of runs side by side:

| | start p50, ms | start p99, ms | pages per CPU-second |
|---|---|---|---|
| before | 11 to 16 | 230 to 249 | 583 to 628 |
| after | 19 to 25 | 233 to 280 | 595 to 629 |
| after, with writes 2 ms apart instead of 10 (two runs; not kept) | 17, 21 | 236, 240 | 621, 580 |

[With 300 workers](../docs/results.md#what-the-later-fixes-cost), in three pairs of runs that include other fixes, start p50 went from 9 to 11 ms to 11 to 14, and p99 from 147 to 200 ms
to 178 to 212. With 1,000 the difference was less than that between runs. The price has not been measured on separate VMs, where a write takes longer.

**Politeness** held in 3,000 simulated storms with inventories, and in 3,000 runs in which timid crawls come to a new host just as leaders change: 1.8 million requests.
Four planted bugs each show by the second seed: granting before the write, an unfenced write, not passing on what was inherited, and believing an older term's list.
The last did not show at all until the simulation had gates of an older release.

    FAIRSHARE_GATE_SEEDS=3000 go test ./internal/gate -run 'WhileGates|BugsOfInventories' -v

## The other two
A newcomer is now moved once its worker has been silent for a second, and the leader has been able to write for half of one. Leases keep their whole grace.
`TestCrawlsStartInTimeWhenAWorkerIsLostWithTheLeader` fails in 50 of 50 seeds without the inventory, and in 3 without this.

`internal/client` sends a new crawl to the next coordinator as well after 500 ms, under the same `Idempotency-Key`. The lab's client is the measure, and was not changed.

## The result, and what stays
`bad-week` had a start p99 of **0.95 s** with lists of up to 30 s, and **0.66 s** as it is now, when its slowest start took 0.97 s.

- **`starts-in-faults` itself still has a p99 of 3.1 s**, as runs on separate VMs had when a coordinator lost power. In the last run, 31 of the 32 late starts were POSTs to a frozen
  coordinator. The cluster never sees those, so only a client or a load balancer can mend it.
- The single late starts in the table's last column were submitted some 30 ms before their worker was hit. They began when its lease ended, as they must if it had the charter:
  nobody can tell whether it has a request open.
- A crawl for a host that was in use waits for the dead workers' leases, up to 5 s.
- If the leader dies just as it is about to move a newcomer, the two waits add up: 2.1 s, twice in the first of those runs of `bad-week`.
- After any lease has ended unheard, each new grant still waits one rest of its crawl's own from that moment, up to a minute.
