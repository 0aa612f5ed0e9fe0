# 49. The ledger's copy has room of its own, and convening is short

The code is `internal/ledger/witness`, and `reserve.go` and `apart.go` in `internal/store`. This replaces all that [24](24-the-store-witnesses-the-ledger.md) says of full stores.

## The problem, and how we knew
Coordinators must write to the store to convene, and users need the coordinators to make room in it. So a full store was made to record an epoch by deletions, with spares, offers and guards.
An upload that lands late can undo a deletion. [Two rounds of fixes](24-the-store-witnesses-the-ledger.md#late-uploads-and-a-full-store) opened holes as fast as they closed them, and six were left.
Convening was also slow. A restore admitted crawls after 4 s or more, and with a slow or failing store a start took up to 15 s.

## A full store
| option | result |
|---|---|
| More spares and markers | Each attempt mended one case and broke another: see [what was left](24-the-store-witnesses-the-ledger.md#what-is-left-1) |
| [No etcd](48-a-ledger-without-etcd.md) | A full store stops that ledger too |
| Ballast in a bucket | Ceph's gateways cache a quota, and still refused writes 30 s after it was deleted |
| In a folder, other writers stop early | Not built. It holds neither against other programs nor under a user's quota |
| **In a folder, a file that the copy may use up** | We had once rejected it, since workers would race for the room. So nothing else is stored while the file is missing |
| **For a bucket, `--ledger-store`** | It reads both stores and writes to its own. So it can be added when the bucket is full already, on any disks |

Without room the coordinators wait, and say so. A full store no longer shows anything that its epoch has not stored, so no ledger needs to know what other disks may have shown.
The chain of former records, the heads that carried a stored head along, and the counting of uploads all went with the spares. Format 6's spares need no code: any name in an epoch's folder says that its number is taken, and the next snapshot deletes it.
A lost claim is stored again, since deleting one no longer closes an epoch.

A forgotten `--ledger-store` would let old disks pass for good ones. So the main store gets a marker as soon as it has room for one, and coordinators without the flag then wait.

The reserve was first a file of random bytes, which made a folder look 4 MiB fuller to whoever adds up its files. Where the file system allows, it is now blocks behind an empty file.
On a folder of 64 MB that another program had filled, all coordinators were restarted eight times. A crawl was then deleted, and a new one finished.
`witness` has 1,407 lines where it had 1,445, although it now also calls replaced coordinators. `store` has about 260 more.

## A set that has been replaced
[Waiting at every convening](24-the-store-witnesses-the-ledger.md#ledger-9-coordinators-that-had-been-replaced-served-on-while-they-were-idle) had cost 2.5 s, and did nothing for a set that is cut from the store. Now a claim lists its coordinators' addresses, and whoever closes it calls them.
After an ordinary restart those are its own, and answer at once. If one does not answer, the new set waits for a second, in which the store tells the old one.

Our first thought was that the call should stop them. But whoever tries out a copy of the bucket would then stop the real cluster. So the call only makes them answer nothing until their own store says that they are still in charge.
We also found that a replaced set acknowledged a change after waiting for the store in vain, although the store had told it why. That is a 503 now.

## Convening
| change | what it saves |
|---|---|
| Good disks guess the first listing, and all markers go side by side | Two calls in a row are left, or three if the last object must be read |
| Repeats go on until another coordinator has opened the epoch, and the S3 client adds no pause to them | With the client's pauses, 4 of 20 starts beside a failing store took over 2 s; without them, none of 100 |
| A call that has failed is repeated in three lanes | The slowest of 320 such starts took 1.3 s, and 1.7 s with one lane |
| A restore leaves the wait for leases that it may lack to the gate, and counts it from when most members were seen to wait | Admission no longer waits for them, and the election lies within the 3 s |
| Coordinators read one marker twice a second, and not three once a second when idle | A restore waits 1 s for a replaced set, and not 2.5 s |

The guess needed a simpler rule for two sets that convene together. A group now writes its number into the ledger before it claims any but the obvious one.

| seconds | 2d4cedb | now |
|---|---|---|
| a start while each call to the store takes 500 ms: median and worst of 30 | 4.1, 4.7 | 1.1, 1.6 |
| the same while a third of all requests fail | 7.0, 14.8 | 0.8, 1.3, of 320 |
| from starting three coordinators on old disks to an admission; to its first request | 3.9 to 4.0; 4.4 to 4.9 | 1.9 to 2.3; 3.1 |
| the same on empty disks, with `ledger restore` | 4.4 to 4.5; 5.0 to 5.3 | 1.9 to 2.6; 3.1 to 3.2, and once 4.5 |
| the same on their own disks | 1.0 to 1.5; 1.3 to 1.9 | 1.0 to 1.7; 1.0 to 1.9 |

The first two rows are on simulated time (`go test ./internal/faulttest -run WhileCoordinatorsConvene`, with its bar lowered so that it prints each time). The others are three to twelve runs of real processes on a folder, with a crawl that has no delay.
The 4.5 s were probably a member that forgot when the quorum had ended, because it saw the others begin. That is mended.
So is a first request that took 2.2 s on good disks soon after a restore, when the mark of lost leases was aged only every 10 s. No first request can come sooner than a lease after the old quorum's end.

Coordinators that meet a wrong store now wait for the right one. Only a new folder that cannot be made still ends the process.

## A finish that is not shown
A crawl is shown as running until the store has its finish, and [could not be stopped](24-the-store-witnesses-the-ledger.md#ledger-13-a-restarted-coordinators-list-lacked-crawls-that-were-shown-as-running) meanwhile. A change now takes the finish back in its own transaction, on condition that the witness has not moved (`rules/unfinish.go`).
An earlier attempt had failed only because older coordinators could run beside it, which a new format rules out. We did not build a finish in two steps, since every small crawl would wait for one more upload.

## A wrong bit at a database's root
It can leave a perfect tree of the earliest values. [Three rules that looked at the file alone](06-the-disk-guard.md#what-stays-open-and-why) each missed a bit, or convicted sound files after a power loss.
But such a disk does harm only if it is copied over better ones, and those can tell. An entry of raft's log adds at most one revision, so a database with too few revisions for its entries counts as lost (`hidesValues` in `member/rules.go`).
On a lone coordinator it is just an old disk, which the witness restores.

## How it is tested
`FAIRSHARE_TEST_LONG=1 go test ./internal/ledger/witness` runs 1,000 seeds of twenty convenings, in which any upload that was ever sent may land again, and 1,000 of two sets that convene together.
`TestContractOfConvening` in `lab/e2e` has real processes, and lets 2d4cedb convene twice on spares before this release opens its own, old and empty disks. What no design can mend is in [the limits](../docs/limits.md).
