# 213. Three stops that stay

Bugs [116](bugs/116-restart-without-store.md), [175](bugs/175-restart-of-the-only-way-to-the-store.md) and [307](bugs/307-full-disk-stops-start.md) each stop a cluster. We looked again for a safe way on, now that coordinators have [a lease from the store](171-a-lease-from-the-store.md). Nothing was built.
In each case two histories look the same to the coordinators, and going on is wrong in one of them.

## 116: most coordinators restart while the store is away
**The histories.** In one, the disks are good. In the other, the coordinators had the store confirm a token's deletion, and came back on disks from just before it. Only the store has the deletion.

| idea | why not |
|---|---|
| keep the lease on disk, and serve until it ends | The lease says that nobody has replaced these coordinators. It does not say that their disks are the latest, and a disk from a second ago has a valid lease |
| ask the workers for the latest revision that they have seen | A change is confirmed without any worker, so they may all have missed the deletion |
| confirm a change only once most workers know its revision | It would be safe, but every change would then depend on the workers, also in a cluster that has none |

Even a mended cluster would answer 503 after two minutes without the store. So the bug costs at most two minutes of reads, and the stops that users send during the outage.

## 175: the only coordinator that reaches the store restarts
**The histories.** In one, the other coordinators are cut from the same store. In the other, the store was moved, they name the new one and cannot reach it yet, and this coordinator was forgotten. The old store is an exact copy, since nothing has been confirmed since.
[The earlier options](142-a-restart-is-no-move.md) all lost an upload in the second history.

| idea | why not |
|---|---|
| let workers store the mark for the coordinators that are cut off | Workers may have been forgotten too. They learn which store is right only from the coordinators |
| let the others write their mark through this coordinator | That proves only that this coordinator reaches its own store |

## 307: the bucket refuses every upload
**The histories.** In one, these are the only coordinators. In the other, a second set is starting from the same bucket, or the former set still runs. Sets tell each other apart by what they store.

| idea | why not |
|---|---|
| close the former epoch by deleting its claim, since a full bucket takes deletions | It would stop the former set. But S3 answers a deletion alike whether the object was there or not, so two new sets would both believe that they had won |
| serve only reads | Another set may have had room a moment later, and confirmed a block that these would not show |
| delete packs or files to make room | Only an open ledger knows which are garbage |
| a larger reserve | An operator can lower a quota by any amount, so this moves the limit and takes room from everyone |

`--ledger-store` gives the coordinators a place to write, and remains the way out.
