# 212. No upload waits for one disk

## The problem
A store such as Ceph hashes an object's name to its disks. With one disk of 12 starved for a minute, one pack in 12 waited for 20 s, and with it all crawls of that worker. The stretch at p99 went from 0.7 to 17.
A hedge repeated the name, and so met the same disk. Every upload is also followed by a read of the cluster's claim, and every object of the ledger's backup by reads of its epoch's two markers. The disk of any of those three stopped the whole cluster.

## The design
An object has four names, and `internal/store/aliases.go` alone knows them. `kindOf` gives each object one of these rules.

| kind | objects | a Put succeeds with | a Get says "absent" with |
|---|---|---|---|
| plain | sealed files, indexes, notes, the catalog | its one name | its one name |
| hedged | packs, extents, seed lists, the ledger's changes and snapshots | any one name; the next is tried after 200 ms | all names |
| spread | an epoch's `claim` | any one name; all are tried at once | all names |
| veto | an epoch's `closed` | all names | any one name |

A read tries the own name first, so an ordinary read is one request. The only miss on a hot path is that of `closed`, which is one request and its proof, as before. Objects that are often absent, or whose content is replaced, stay plain.
A polled object's reads begin for 10 s with the name that last answered in its place, so they do not pay the 200 ms each time. A mark needs no alias, since any new name will do.

## Why the guards hold
**Every kind.** The names that a Put needs and those that a denial needs always overlap. So a Get that begins after a Put has succeeded never says "absent". A name that fails or is slow is not absent.

**Epochs.** A recorder stores an object, and then finds one name of `closed` absent. A successor stores all names of `closed`, and then lists. The recorder's read came before the upload of that name, and so the recorder's object came before the listing, which shows it under whichever name it has.
A successor that dies half way has not opened its epoch, and the next one stores all names again. Each name's upload is proved, since a listing would show the marker if only one name had reached the right store.
An older release reads only the own name, which is among them. A lease is extended by the same read, and a restore counts its wait from the end of the closing, so that argument is unchanged too.
A recorder whose `closed` has been deleted, 40 epochs later, notices that its `claim` is gone. A deletion takes all names of that, and a name that lands late is listed and deleted by the next compaction.

**The cluster's claim.** Only the claim can say that a store is foreign. Each of its four copies can say that a store is ours, if the claim is slow. The danger is a copy in a wrong store, since a proxy may swap its store just as the copy is uploaded.
So a copy is two objects, which the leader stores one after the other. The second is sent only once the first has been proved. One swap leaves at most half of each copy in the wrong store.
A whole one would take two swaps to the same store, each within one upload, or two leaders that upload in the moment of one swap. A swap there and back within one upload has always deceived the proof.

**Deleting.** Deleting an extent, a seed list or a marker deletes all its names. Packs and the ledger's data are most of all deletions, and their folders are listed again and again. Those deletions take the own name and the aliases that a listing has shown, so they cost one request as before.
An alias that is left is a stray, like an upload that lands late, and goes in the next round.

**Repairs.** Fixity replaces damaged bytes under a context that says so. That upload goes to the own name, and then deletes the aliases, or a slow read could still get the damage.

**Load.** A request is slow at three times what is usual, and at least 200 ms. A hedge is paid from a budget of at most 16, and paid back if it is answered promptly. So the hedges round one bad disk are free, and a store that is slow everywhere gets few.

## Options that lost
| | why not |
|---|---|
| a closer writes two of three names, and a recorder reads two | It doubles the hottest miss. For 24% of epochs some disk holds two of the three, and stops the cluster. An older release could miss the closing |
| the bucket copies the claim itself (`CopyObject`), which no wrong store can do | It was built, and is the stronger guard. But it adds a call that a store must have, and the stand-in of `lab/promises` refuses it |
| aliases for every object | Each miss of a note or a damage mark would cost four reads and four proofs, and operators would have to look for sealed files |
| a fresh name for the repeat, without aliases | A pack's sections name the pack |
| deleting all names of every pack | four times the collector's requests |

## What it costs, and what still waits
- A bootstrap must store four names of `closed`, so one starved disk of 12 delays 29% of bootstraps in place of 16%. A bootstrap also lists, and a listing usually needs every disk.
- An object that was stored on a disk before that starved is still read from there. So a recovery, a seal or a download can wait.
- Plain objects wait: sealing, retiring and merging are late while the disk starves. So does an upload of over 16 MiB, which is never sent twice at once, until it has failed.
- An upload that was given up may land too. A pack is collected, but an extent then takes its room twice. Tenants are charged once.

## Wrong guesses
- That the claim and the markers were the only fixed names. A new connection's proof also reads `cluster/none`, and every 2 s an upload waited for a read of `reserve/whole`.
- That one budget suits polled objects. If the claim's disk also held its first copy, all open calls spent the budget on that copy, and none could afford the second. A simulation showed that, and it fits the two bad runs below.
  Now a call pays once for all names of a polled object while the store answers others, and only one call in 10 s looks whether the own name is back.
- That hedging a proof is harmless. A gateway that only accepts connections got 31 in place of at most 12. Further names now get one short connection each at a silent gateway.
- A hedge that wins ends the slow try before `gateways.go` has blamed its gateway, so a gateway that hangs would have stayed in use. The overtaken try now blames it, unless the gateway has answered another call meanwhile ([2352](bugs/2352-slow-disk-blames-the-good-gateway.md)).

## Numbers
The stretch at p99 in `lab run starved-disk`, on a crowded machine, with up to three runs at once on three cores. The disks of most names differ from run to run, whatever the seed.

| the starved disk holds | format 12 | the first version | now |
|---|---|---|---|
| none starves | | 0.59 | |
| nothing in particular | 21.8 | 0.69 | |
| `closed`; the epoch's `claim`; `reserve/whole` | | 0.66; 0.63; 0.65 | |
| the cluster's claim | 21.4 | 0.65; **13.3**; 0.70; **6.3**; 0.74 | 0.69; 0.67 |
| the same, with four runs at once on three cores, beside tests | | | 2.65; 1.39; 1.15; 1.57 |

The last row misses the aim of 1.2. Lack of CPU is the likely cause, but that was not shown.

## Tests
`internal/store/aliases_test.go` has a seeded race of a recorder and a closer, and a swap at each request of the claim's copying. `internal/faulttest/starveddisk_test.go` starves whole clusters.

**Tests that were replaced.**
- `TestOneWrongGatewayOfThreeIsLeftAlone` counted the bucket's keys after an upload, and now counts its objects. It still counts keys after the deletion.
- `TestAnUploadWhoseDataFailsCountsAgainstNoGateway` now has its data fail in the second reading, since the first is the hashing.
- `TestALargeUploadByPlainHTTPHasAChecksum`, an expected failure, is now a case of `TestUploadsHaveAChecksum`.
- The fault tests' judge of indexes reads a bucket behind gateways through the real client.

An independent check found each of the four as strict as the test that it replaced. The first may meet an alias, since a wrong gateway's failure now moves an upload on to the next name.
That check also changed a premise of `starveddisk_test.go`, which someone else should review: no object has all its names on one disk ([2354](bugs/2354-needless-hedges-and-a-slow-reserve.md)).
