# L4: one wrong bit on one coordinator's disk was copied over the good ones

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

## What stays open, and why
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
