# 400. Bootstrap tells histories apart by committed marks

## The problem
At a bootstrap the coordinators compare their freshest disk with the ledger's backup. They compared revisions, and a deposed leader uses revisions again.
When the revisions were equal, `rules.Lacks` guessed from the values, and said "nothing is lacking" when in doubt. So a confirmed block was lost ([4101](bugs/4101-deposed-leader-undoes-a-block.md)).

## Options
| option | outcome |
|---|---|
| More kinds of key in `Lacks` | Not built. A key that both histories have rewritten cannot be judged by its value. |
| Restore after every object that was not announced | Tried before this change. It fails three tests, such as `TestGoodDisksKeepWhatTheStoreNeverSaw`: good disks lose the cancels and blocks of an outage. |
| A list of numbered marks in the record, and each coordinator retries under its one open mark | Not built. A retry would have to store the old content again, so a snapshot would stay in memory through an outage. Writing the record also tells the others who records. |
| One key for each recorder, with a counter | Wrong on paper. A deposed leader's log can have count n+1 while a late write of n is committed elsewhere. |
| **One key for each recorder, with a random id and the last revision that it has seen committed** | Chosen. |

## The design
A recorder writes a mark, and waits until its watch delivers it. The object is the ledger as of that write, so the mark's revision serves as its number.
A disk has the object if it lists the same id at that revision, if it has announced that revision, or if one of its marks was written by someone who had seen that revision committed.
The last rule lets a retry replace its mark, so an outage neither fills the ledger nor pushes a stored object's proof out.

A snapshot is read first, and then brought up to its mark with the changes from the watch. So every object ends exactly at a mark.
An announcement depends on its mark still being listed. The listed marks are therefore the only revisions that can be shown next, and each crawl remembers exactly those heads, where it kept its last 32 ([4108](bugs/4108-a-cancel-is-refused-or-comes-too-early.md)).

A mark whose write has timed out counts once the watch delivers it. Otherwise a ledger that always takes over a second would never be backed up.

## Objects without a mark
If the last object is of format 14 or earlier, and the disk has not announced it, the ledger is restored. That can lose changes that were never confirmed, once, at the upgrade.
An idle cluster always ends with a snapshot that nobody announces. So a restore that would change no value is left out.

If both copies of the last object are lost, its mark cannot be read. A disk that has too few revisions for it waits for the operator, as before. Any other is judged by the object before it.

## What the marks uncovered
Each try at a snapshot now has a name of its own, also in a simulation whose ledger is idle. In 8 of 120 runs, `TestRoomForOneMoreSnapshotOutlastsAnyNumberOfRestarts` then confirmed nothing.
Two abandoned snapshots filled the room for one. Each try deleted the older, stored one copy, and was abandoned in turn. A leader's pulses gave real clusters such names before, too. An upload now makes room once for each copy.

## Cost
One more write of the ledger for each object, before its upload. That is ten to fifty writes a second, and one round of raft in each confirmation.

`TestASetAnswersUsersForTwoMinutesWithoutTheStore` cut the store a few simulated milliseconds after the start, and relied on the first snapshot being there by then. It now waits for that snapshot.
