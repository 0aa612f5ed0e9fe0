# 290. Deleting listed extents

Since objects have [aliases](212-no-upload-waits-for-one-disk.md), deleting an extent deleted four names, and each deletion is followed by a proof of the store. So deleting a crawl took [over twice the requests](248-aliases-on-minio.md).

| option | why not |
|---|---|
| delete only the names that the last listing has shown | A process remembers few listings, so an erasure could be late |
| carry the aliases in each listed `Object` | Every caller that keeps only names would change |
| **delete the listed names, list that range again, and delete all names of what is left** | Chosen: `store.DeleteListed` |

The second listing also finds an alias that has landed since the first. The purge of a deleted crawl uses this, in the store and in the replica. Other deletions of extents are few, and take all names as before.
