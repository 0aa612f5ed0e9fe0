# 48. A ledger without etcd was built, and lost

## The problem, and how we knew
The ledger has two truths, etcd and [its copy in the store](24-the-store-witnesses-the-ledger.md), and they meet whenever the coordinators convene. At 2d4cedb, nine of the known ways to lose data came from there,
and restarts of coordinators caused every late start in the strict check. So we asked whether the store alone should be the ledger.

## The options
| | |
|---|---|
| **A.** A log in the store. Each entry is an object that is created only if absent, and a new leader fences the old one by taking its next name | Built. A start waits for several uploads in a row |
| **A+.** The same, but renewals stay in memory, and a worker is told to begin or stop a crawl before the store has that | Built: [the patch](experiments/48-a-ledger-without-etcd.patch), on 2d4cedb, has both. It adds 1,823 lines, and would have let about 5,200 go |
| **B.** Keep etcd, and acknowledge nothing that the store lacks | Only read. It has A's waits, and all of etcd's code |
| **Keep etcd and the witness** | Chosen |

We found no library to adopt. A needs an atomic create. Eight writers raced for each of 3,900 names on Ceph, 900 of them while hosts were killed and frozen, and for 600 on SeaweedFS and 2,000 on MinIO.
No name had two winners (`go run ./lab/cmd/conditional -at GATEWAYS race`, in the patch). Garage has no such create, and by users' reports neither has Backblaze B2.

## The numbers
Each figure is one run, on five cores of a shared machine, with etcd's disks in memory, which favours etcd. † marks an earlier build of the prototype.

| | 2d4cedb | A | A+ |
|---|---|---|---|
| start p50 / p99 in ms, `lab run starts-only` on Ceph † | 16 / 166 | 90 / 212 | 6 / 24 |
| the same, with Ceph saturated † | 41 / 186 | **1,110 / 1,780** | 44 / 150 |
| with a store whose writes take 40 ms | 9 / 20 | 274 / 472 | 3 / 16 |
| pages per CPU-second, `lab run bench` | 641 | | 777 |
| the coordinators' CPU in 65 s, with 2,000 crawls | 96 s | | 49 s |
| seconds without an admission when the leader is killed, `lab run takeovers` † | 0.97, 1.12 | | 0.31, 0.37 |
| the same when all coordinators are killed † | 1.92, 2.47 | | 0.57, 0.82 |
| **the slowest start when the leader and a Ceph host freeze together** | **0.70 s** | | **9.2 s †, 10.3 s** |
| calls that were answered too late or not at all under the store's faults, `lab/promises/check.sh --strict` | 6 | | **1,396** |
| start p99 in a full storm of 310 s; the worst share | 6.3 s; 75.9% | | 2.2 s; 83.8% |

No lab run or storm lost or doubled a page. The log's own simulation passed 300 storms, and caught four planted bugs.

## Why it lost
A+ is quicker and cheaper on an ordinary day, and worse on the days for which a ledger exists.
- **It cannot elect without the store.** Racks hold coordinators and Ceph hosts alike, and Ceph pauses when it loses a host. So losing one rack held all starts up for 10 s, where etcd needs 0.7 s.
- **The log has no other copy.** With its last 15 entries deleted, a count fell from 123 to 113 without a word. With etcd that also takes every coordinator's disk. One wrong bit in the last entry stopped a cold start.
- **While the store is away, no change is acknowledged.** A cancel stopped requests within 0.3 s, but got 503 after 3 to 10 s. A limit on a host had no effect at all.
- A store that ignores the condition would split the cluster silently, and the rules for leases and takeovers were 400 subtle lines of our own.

## Wrong guesses
- **We blamed the two truths.** Six of the nine faults came from convening on a *full* store, which refuses a conditional write too. They end under any design once the ledger has [room of its own](49-room-for-the-ledger.md).
- **We expected it to end late starts.** Every full storm still broke the promise of 2 s.
- **Ballast does not work under a Ceph bucket's quota.** 16 MB got into a quota of 8 MB, and 30 s after the ballast was deleted, two gateways of three still refused writes.
- Telling workers early needs durability of its own. In one storm those hints died with a leader, and six crawls fetched that nobody knew.

It never met AWS, NFS, separate machines, power loss or 10,000 crawls.
