# etcd as the ledger, inside the coordinators

## The problem
Leases, heads and crawls need one small, linearizable, replicated home, with transactions that
compare and write many keys. At the target that is 1,000 commits a second, plus heartbeats.

## Why etcd
It is a Go library, so the system stays one program, and it has the multi-key transactions and
watches that we would otherwise write on top of a raft library. Only etcd was measured; the question
was whether one group is enough (`git show 4718f21:spikes/ledger/RESULTS.md`, three members of two cores):

| transaction | at our load | saturates at |
|---|---|---|
| one for each partition | 10,000/s, p99 60-83 ms | 12,000/s, and collapses at 15,000 |
| one for each worker, with ten heads | 1,000/s, p99 15-18 ms | about 5,000/s |

It is, with one transaction for each worker. The spike also found two things not to rely on: etcd's
leases (`leases-and-the-reaper.md`), and a member's disk (`the-disk-guard.md`).

## Settings
| | why |
|---|---|
| election timeout 500 ms, pre-vote | killing the leader stalled commits for 0.5 s, against 0.9-1.4 s with etcd's 1 s; a lease lasts 3 s |
| history compacted every 15 s | uncompacted, it grew by 7.5-10.7 GB an hour; compacted, the database stayed at 45-63 MB |
| no client port | a coordinator calls its own member in process, so there is nothing to secure |
| 4,096 operations and 8 MiB in a transaction | many workers' commits can share one |

## Not `embed`
The first version (4b7fa1f) used etcd's `embed` package, which ties the port to one run of the
server. The guard needs a member to change its identity while its process and ports live on, so we
start `etcdserver` ourselves and serve its peer handler on our own listener. `Member.Client` is one
client across all those identities.

etcd's check on changes of membership is off: it counts only members that have been connected for
5 s, which would add that much to each step of a rolling restart. The guard has its own rule.

## The price
The guard reads and writes etcd's log and database through its storage packages
(`internal/ledger/member/history.go`). Those are exported, but are not a stable interface. The
package's tests restart real processes through that code, and must pass before etcd is upgraded.
