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
The guard compares the members' disks with each other, and with nothing else. In [a run on separate VMs](runs/failing-parts.md), a mistake in the
fault script emptied two disks of three. The ledger stopped, rightly, and asked for an override for six minutes. The script then put copies that were
14 minutes old on the last good disk and on one of the empty ones. With two old disks and an empty one, **the ledger went on by itself**: the saved
pages fell from 334,350 to 73,602, and 215 crawls were paused as damaged.

No ledger could have kept those commits, as every copy of them was gone. But it should have refused to answer, and left the store alone. That is why
[the store now witnesses the ledger](24-the-store-witnesses-the-ledger.md).

## Bugs that were found later

### L4: one wrong bit on one coordinator's disk was copied over the good ones

**How it showed.** One bit of a crawl's record was flipped on one disk of three, and all were restarted. The ledger then served the wrong name, or every
coordinator exited at each start, and no disk had the true record. A leader likewise sent its damage to each member that rejoined.
One damaged object of the store's copy stopped a restore, and a missing last one made counts fall without a word.

**Cause.** etcd's database has no checksums, and members drop their own disks for a copy of one. The witness stored each object once, never read
it again, and deleted older objects for a snapshot that nobody had read.

**Fix.** Each value is followed by a checksum of itself and its key (`kv/checksum.go`). A member checks its database before it offers it, after it has been sent one, before it admits
a newcomer, and every ten seconds (`member/scrub.go`). A damaged disk counts as empty, and a lone coordinator then restores from the store. A snapshot for the store fails on a damaged value.
The witness stores each object twice, reads a snapshot back before it deletes anything, and stores a new one whenever a copy is missing or damaged.

Older values get their checksums when the coordinators first convene. At that convening the members compare the offered database with their own, and a majority
outvotes a convener that differs (`member/dissent.go`). A lone coordinator has nothing to compare with. Each member keeps its old directory as `ledger/kept`.

**Checked independently,** by flipping a bit in each of 50,000 bytes of a real database. Checksums were not enough. A wrong bit in bbolt's own structure made the check loop until it had taken 13 GB, at every start.
Others hid whole values, or passed and would have made etcd panic on each member that got the copy. So there are three more checks, at rest and in each scrub.
- `member/tree.go` reads the pages' structure before bbolt does.
- The leader's pulse carries a census, a sum over all keys and their revisions (`kv/census.go`). The database must match it, and must have each revision since its last compaction (`member/audit.go`).
- etcd's own records, of members and versions, must be readable.

Still unchecked are etcd's note of the last entry that it applied, the end of a database that has never been compacted, and `guard.json`. Damage there can make an older log win, which the witness mends as it does for an old disk.
A few wrong bits in the root page also pass, compacted or not: they leave a perfect tree with fewer values, and the census may be among those lost. `TestNoWrongBitInADatabasesRootHidesValues` shows that, and is expected to fail.

**Tests.** `member/damage_test.go`, `witness/damage_test.go`, and `TestAnyWrongBitOfAValueIsNoticedOrHarmless`. Objects of an older epoch that come back did no harm before either.
`TestAWrongBitInADatabasesStructureIsNoticedOrHarmless` has the structure, and `TestUsersLoseNothingToBadCopiesOfTheLedger` of `internal/faulttest` spoils the witness's objects under seeds.
`TestADamagedOrMissingObjectStopsTheRestore` now spoils both copies.

**Cost.** 12 bytes for each value, some tens of bytes of memory for each key during a check, and at most a hundredth of a core. The witness makes twice as many uploads, in parallel, and compacts twice as often, so the store holds no more objects.

**A bug of this fix.** `TestContractOfOperating` failed in CI, because a sound leader took its disk for damaged and rejoined. In a new database etcd writes an empty `storageVersion` before the true one,
and a check in the moment before its next commit sees both. An empty version is now accepted. `TestADatabaseWhoseVersionIsJustBeingSetIsNotDamaged` shows it.

**A second one.** A sound, new cluster logged that a disk "does not have the keys that it had at revision 5". From a commit until its next write, etcd returns the values that it has just committed twice,
from the file and from a copy of its buffer. The check kept clear of that buffer only if some value lay before it, which none does after a database's first commit. It now passes over repeats (`TestADatabaseThatHasJustHadItsFirstCommitIsNotDamaged`).

**Two more, found by reading,** and never seen in a run. Both came of checking a database that changes meanwhile, so each check now holds one state of it.
- The tree's pages could be given to a later transaction while they were read. Only the same verdict six times running counted, but a quiet ledger reuses the same few pages (`TestADatabaseThatIsWrittenWhileItsTreeIsCheckedIsNotDamaged`).
- etcd shows a compaction as finished just before it commits the last deletions. A value could be read before that, and the mark of its deletion be missed after it (`TestADatabaseWhoseCompactionEndsWhileItsValuesAreCheckedIsNotDamaged`).

The file can therefore grow by what is written during one check.

**Checked independently,** against the sources of etcd and bbolt. A held read blocks no commit and no compaction while the file is below the 10 GiB that etcd maps. That found an older bug.
A wrong bit in the record of the last compaction made the check panic while etcd held a lock for it. The panic was caught, but every later read of that coordinator hung.
The records are now collected first and judged afterwards (`TestADamagedRecordLeavesTheDatabaseReadable`).
That fix was checked independently, by reading etcd's other uses of the lock. No check of ours runs under it now, the tree is checked before etcd walks it, and the records are judged while their transaction is still open.
Then 23,728 bits of a running database were flipped in turn. The check panicked for 393 of them, and no later read hung.

#### What stays open, and why
**The root.** A wrong bit in the number of the values' first page can name one leaf, in use or free, and that is a perfect tree. We tried three rules that look for the true root one bit away.

| a tree one bit away convicts the database if | finds the test's bits | sound files that it convicted, after a commit that was torn |
|---|---|---|
| it leads through the supposed root to later values | not the one that names a free leaf | none of 750 |
| it has later values | all | 163 of 750 |
| it has later values, and leads through that root or begins earlier | all | 20 of 9,000 |

Power that fails during a commit leaves just such a tree in the free pages, and is far more likely than this bit. A false verdict drops a good disk, perhaps all at once, so no rule was kept.
`TestNoTornCommitPassesForADamagedTree` now holds any further try to that. If the hidden values include one that the store has witnessed since the leaf's last, the witness restores the ledger.

**A lone coordinator's old values.** f72ae09 wrote no checksum and no copy in the store, and raft's log keeps only the latest entries. An older value exists once.
If a bit in a name flips, the disk is the very one that a user who had typed the other name would have left, so no check can tell them apart. Damage to the structure is noticed.

**Both copies of the last object, and all disks.** The store is then byte for byte what it would be if the coordinators had died just before they stored that object, and a restore from that must succeed.
A third copy, or a mark that counts the objects, would itself be the last thing written, and could be lost with them. Only the number of losses that it takes can be raised, and it is now every disk and two objects.

### ledger 10: a sound disk counted as empty if it could not be read just then

**How it showed.** Found by reading, and then shown by tests. A coordinator that had too many open files when it compared logs, or whose database another program had locked for a second, logged "this disk is unreadable, and counts as empty".
If it was alone, or most were hit at once, the ledger was restored from the store, and changes that the store had not yet witnessed were lost.

**Cause.** Every error from reading the log or the database was taken for damage, and the verdict stood until the next convening.

**Fix.** A lack of files or memory, and a lock, now make it say why it waits, and read the disk again after half a second. It still joins a leader if there is one. Any other error counts as damage, as before.

**Tests.** `TestADiskThatCannotBeReadForLackOfFilesIsNotDamaged` and `TestADatabaseThatIsLockedForAWhileIsNotDamaged`.

**Cost.** Coordinators without a quorum do not convene while that lasts on one of them, just as if it were down.

**Checked independently,** by reading. etcd's log passes on the causes of its failed opens, a try that fails shows the others nothing, and a try that succeeds adds no pause. No defect was found.

Both tests fail with the fix undone. With from none to five files to spare, the disk was either read whole or left for the next try.

### H11: a coordinator exited when its disk was full

**How it showed.** The process ended at the first write that failed, and at each start until there was room. Somebody then had to start it.

**Cause.** etcd ends the process when it cannot write. It keeps its locks at that point, so it cannot be stopped and started within the process either.

**Fix.** If the reason is a full disk, the coordinator executes its own program again (`member/full.go`), which is as safe as a crash. A start needs no room any more.
The member then waits, says why in its log and its status, and joins or convenes once there is room. `fairshare` commands that embed a coordinator in their own process still end.

**Test.** `TestACoordinatorOutlastsAFullDisk`, alone and as the leader of three.

**Cost.** Its open connections break, as in a restart. It joins only when 128 MB are free, which etcd sets aside for its log.

### tests 3: a process with a ledger ended with status 1 if it started a child at the wrong moment

**How it showed.** The tests of `internal/ledger/member`, and later those of `internal/coordinator/server`, ended with status 1 and no output. The second did so in 3 of 14 runs on busy cores.
Once etcd's errors were kept, its last words were `failed to open WAL: file already locked`.

**The cause.** A member writes a new raft log, closes it, and has etcd open it. An open log is locked. If the process forks meanwhile, the child has a copy of the file, and so of the lock, until it executes.
etcd does not wait for that lock, and ends the process. It takes a process that runs a member and starts others, as tests with a browser do.

**The fix.** `history.write` holds `syscall.ForkLock` while the log is open, so no child can have a copy.

**Which test shows it.** `TestAMemberStartsWhileItsProcessStartsOthers` ended its process in 6 of 6 runs without the fix.

**The cost.** Such a process starts no child while a log is being written, which takes milliseconds.

#### Once more
With that fix, the tests of `internal/coordinator/server` ended in the same way once, on busy cores, in the test that follows the one with a browser.
When a process first starts or finds another, Go tries out pidfds with a child of its own, and does not take `ForkLock` for that.
A small program that locks and closes a file under `ForkLock` while it starts its first child found the file locked in 423 of 1,000 runs, and in none of 1,000 if it had called `os.FindProcess` before.
So `history.write` now makes that call first. That this child was the one in the failed run is inferred, and was not seen.

`TestGosOwnFirstChildComesBeforeAMemberWritesItsLog` fails without the call. The cost is one short-lived child in a coordinator's life.

**Checked independently,** by reading. Go makes that child once, and a second caller waits until it is gone. No other code of the program makes a log, and the coordinator's systemd unit allows the calls for pidfds. Nothing was found.
