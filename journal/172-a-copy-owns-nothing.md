# 172. A copy of the cluster owns nothing

## The problem
A trial restore has the live cluster's identity. Given the same flags, it deleted from the replica ([177](bugs/177-trial-restore-prunes-replica.md)) and took over the ledger store ([178](bugs/178-trial-restore-takes-ledger-store.md)).

## Options
| option | why not |
|---|---|
| marks that count for five minutes, as before | a stopped cluster looks like a lost one |
| the store's URL as the owner | a folder has the same name on another machine |
| only a flag of `ledger restore` | coordinators on old disks restore themselves, without that command |
| a baton and the flag (chosen) | |

Every ten seconds the leader stores a new empty object in its store, and then names it in the shared store. A cluster whose store lacks the newest name does not use the shared store.
`ledger restore` refuses without `--take-over`, since a copy of a stopped cluster still has the baton.

## What the first design missed
- **Only the newest name may count.** A power loss can bring back a deleted name, and would have locked the owner out. Names therefore sort by time, and never go back.
- **A fresh copy has the baton too**, and whichever cluster renewed first would win. So a new leader changes nothing in the replica until the baton is 15 s old. It may read meanwhile. For the ledger store the whole cluster would wait at each convening, so only coordinators at new addresses do. The rest is a limit.
- **The replica may be away in the disaster.** So `--take-over` leaves a permit in the store, which the next renewal uses up.
- **An upgraded cluster finds no baton.** It takes the replica, unless that has a recent mark of an earlier release which its store lacks.

We first let a leader skip its wait if its own raft group had made the baton. That needed the group in each name, and saved at most 15 s of copying after an election, so it was removed.

## Cost
Each shared store costs two uploads, two deletions and about four listings in ten seconds, which is about $8 a month at Amazon's prices. The marks cost about $1.

## Tests that were replaced
The two tests in `rivals_test.go` allowed some changes, or were expected to fail. They now allow no upload or deletion by the trial. The test of 178 was an expected failure, and now also takes over.

An independent check found the new tests stricter than the old ones. It also ran real processes through an upgrade from format 11, three kinds of trial, and the loss of the store and all disks. No trial changed the first cluster's replica or ledger store.
