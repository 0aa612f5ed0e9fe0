# 6. A coordinator never votes from a disk that might be old

Raft assumes that a member's disk is what it last wrote. A restored or emptied disk breaks that, and can erase acknowledged writes. So a
coordinator takes a new raft identity each time that it starts, and catches up before it votes.

## The problem
A and B acknowledge 20 writes while C is down. A dies, and B comes back on an old copy of its
directory, or an empty one. B and C are a majority, elect a leader, and the writes are gone; their
revisions are issued again, and so our fencing tokens could be
(`git show 4718f21:spikes/ledger/RESULTS.md`). Nothing on B's disk shows that it is old.

`TestPlainEtcdLosesWritesToAnOldDisk` does that to unguarded etcd and requires the loss.
`TestABadDiskLosesNothing` runs the same steps with the guard.

## The decision
A raft identity lasts for one run, so there are no votes to forget. If the others have a leader, a
member joins as a learner and then replaces its predecessor. If they have none, it waits for *all* of
them, and they begin a new raft group, an epoch, on copies of the freshest log. The protocol and
the argument for it are in `internal/ledger/member/doc.go`.

These other ways to restart without a quorum were rejected on paper, and not built:

| | what goes wrong |
|---|---|
| wait for a majority | that is the case above |
| wait for all, then restart under the old identities, the freshest first | the stale ones must be kept from electing each other, also if the freshest dies at that moment; an empty one has forgotten its votes; a copy may be of an identity removed long ago |
| the freshest starts alone with etcd's `force-new-cluster`, and the others join it | that drops the entries that it has but does not know to be committed, which may have been acknowledged; and the others give up their logs while one disk is a quorum |
| send the copies in one step | a member that alone begins a later epoch looks freshest, while a delayed earlier one gets a majority and takes writes. Hence the promises |

## The price
From SIGKILL to a write through the restarted member, the process's start included. Means of 8
restarts (4 for the larger ledger), on loopback, on a machine with more load than cores:

    FAIRSHARE_TEST_KEYS=100000 go test ./internal/ledger/member -run - -bench Restart -benchtime 4x

| restarted | almost empty | 100,000 keys, 50 MB of values |
|---|---|---|
| a lone coordinator | 0.10 s | |
| a follower of three | 0.13 s | 0.56 s |
| the leader | 0.74 s | |
| two of three | 1.8 s | |
| all three | 0.77 s | 1.35 s |

Every restart copies the whole ledger, and needs room for a second copy. And if one coordinator of
three is gone and a second merely restarts, the ledger stops, where plain etcd would go on. The
operator can start an empty one in the place of the lost one, which is safe, or use
`fairshare ledger override`, which is not. That is a command whose effect lapses after 30 s, and not a
flag, because a flag stays in a unit file until the next outage.

## Evidence
The tests kill real processes at each step of founding, convening and joining. One deals random
kills, freezes, empty disks and copies of any age, taken while the member ran, to three or five members
under load. 12 seeds of 60 faults each lost none of 124,737 acknowledged writes:

    FAIRSHARE_TEST_SEEDS=12 go test ./internal/ledger/member -run Random -v

They do not cut the network or the power. Bugs planted by hand, one at a time:

| bug | caught by |
|---|---|
| a majority is enough to convene | `ABadDisk...`, `TwoBadDisksOfFive...` |
| freshness ignores the term | `ALongerLogFromADeposedLeader...`: 3 writes lost |
| the first by name convenes | `TwoBadDisksOfFive...`: 20 lost |
| the copy omits entries that are not yet in the database | `ABadDisk...`, `ALoneCoordinator...`: 10 to 56 lost |
| founding ignores the store's claim | `EmptyMembersNeverFound...` |

## What failed, and wrong guesses
- **The quorum drifted.** Removing the predecessor first lets two overlapping rejoins of five leave
  three voters, so that two disks could be alone in holding a write. The first rule (bb4a706)
  prevented that, and passed every test with processes. A property test of the rule alone then found,
  at once, that it could reach six voters, and a quorum of four; and the first repair could go
  too low instead. Now every step keeps the quorum at exactly a majority (`nextChange`).
- **A wrong guess.** From etcd's source, a message for an address's previous identity should be
  answered with 403, which makes its sender stop as if removed. We wrote a filter for that. The logs
  showed that 3.7.4 answers 500, so the filter went; `TestRestartsOneAtATimeKeepTheQuorum` fails if a
  restart makes another member stop.
- **Half a second in each rejoin** was a learner asking for a read index before it had the log: no
  answer came, and etcd asks again after 500 ms. It now waits for its own entry first.
- **One run of seed 0 hung**, on bb4a706. The others waited, rightly, for a member that had died while it was frozen, in the
  second in which the shell that had put the test in the background ended. Ending a shell at such a moment repeats it: the frozen
  process gets SIGHUP, and two of four seeds hung. The tests' processes now ignore that signal, and all four passed.

### Under stress
The package's tests were then run 71 times, two at once on two or four cores of a busy machine. Two runs failed.

- **A lone coordinator could panic as it started**, if it had been killed so young that it had over 100 entries and no database yet.
  etcd drops the first entry before it tells raft that it has applied any, and our prompt to campaign could fall in between.
  Such a member now waits for its election timeout. `TestALoneCoordinatorRestartsFromItsLogAlone`
  failed in 20 of 150 runs before, and in none after.
- **A test demanded too much.** `TestEmptyMembersNeverFoundASecondCluster` restores one disk of three and has the operator give up
  the others, and that disk lacked the last write. The test now first makes a write that needs that disk, and still allows no loss.

## What the guard could not do: when no good disk is left
The guard compares the members' disks with each other, and with nothing else. In [a run on separate VMs](../lab/reports/08-separate-vms-again.md), a mistake in the
fault script emptied two disks of three. The ledger stopped, rightly, and asked for an override for six minutes. The script then put copies that were
14 minutes old on the last good disk and on one of the empty ones. With two old disks and an empty one, **the ledger went on by itself**: the saved
pages fell from 334,350 to 73,602, and 215 crawls were paused as damaged.

No ledger could have kept those commits, as every copy of them was gone. But it should have refused to answer, and left the store alone. That is why
[the store now witnesses the ledger](24-the-store-witnesses-the-ledger.md).
