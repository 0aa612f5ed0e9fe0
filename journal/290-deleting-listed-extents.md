# 290. Deleting listed extents

Since objects have [aliases](212-no-upload-waits-for-one-disk.md), deleting an extent deleted four names, and each deletion is followed by a proof of the store. So deleting a crawl took [over twice the requests](248-aliases-on-minio.md).

| option | why not |
|---|---|
| delete only the names that the last listing has shown | A process remembers few listings, so an erasure could be late |
| carry the aliases in each listed `Object` | Every caller that keeps only names would change |
| **delete the listed names, list that range again, and delete all names of what is left** | Chosen: `store.DeleteListed` |

The second listing also finds an alias that has landed since the first. The purge of a deleted crawl uses this, in the store and in the replica. Other deletions of extents are few, and take all names as before.

## Numbers
A crawl of eight extents was deleted from two mock buckets. The figures are all requests in the 12 s that followed, the cluster's idle ones included, in three alternating runs.

| | the store | the replica | of those, deletions of the crawl's objects in each |
|---|---|---|---|
| 76ead242, without aliases | 167, 162, 163 | 61, 55, 63 | 12 |
| with aliases | 216, 215, 215 | 162, 163, 161 | 36 |
| now | 169, 172, 169 | 69, 69, 69 | 12 |

Reading an extent that is absent still tries all four names.
