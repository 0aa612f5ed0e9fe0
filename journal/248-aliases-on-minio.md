# 248. Aliases on MinIO

An independent check of [212](212-no-upload-waits-for-one-disk.md). A proxy before a real MinIO held up half of all uploads under an object's own name. It dropped some, stored some and held their answers, and let some land 12 to 25 s late.

## What held
- Downloads, takeovers, `verify`, repairs in both directions, and a crawl's folder restored from the replica alone.
- `ledger restore` amid crawls. Also six restores in a row while the former coordinator still confirmed changes, with each name of `closed` slow by another amount. None of 139 confirmed changes was lost.
- An upgrade from format 12 with a slow claim, an empty bucket behind one of two gateways, a second cluster, going back to a copy, and a move to a folder.
- After the deletion of all crawls, the store had no pack or extent under any name, and the tenant's bytes were zero.

The check found bugs 2350 to 2354. Ceph was not tried.

## What a healthy bucket pays
Requests for one crawl with eight extents, with a replica on the same server:

| | format 12 | with aliases |
|---|---|---|
| idle, 8 s | 114 | 99 |
| the crawl, its copy and a download | 236 | 380 |
| its deletion | 152 | 343 |

Uploads, reads and the deletions of packs cost what they did. But an extent that is absent costs eight requests in place of two, and a copy to the replica misses each extent three times. Deleting an extent costs eight too.
Deleting only the names that a listing has shown would save those. It was not built, since a process remembers few listings, and an erasure would then be late.

## What still waits
- A repair goes to the object's own name, so it fails while that name's disk starves. The crawl warns `damaged` meanwhile.
- A node's first upload of a pack waits if one disk has both the reserve's marker and its first piece, and that disk starves.
- An upload to the replica that was overtaken may land after its crawl's deletion. Three did, and were still there minutes later. By the code, the last look at the replica deletes them after an hour. That was not run.
