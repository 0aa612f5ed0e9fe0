# 442. A replica outlasts its deleted keys

## The problem
A bucket with versions keeps each deleted key, and a listing steps over those without counting them. On MinIO, one page took 9.5 s after 260,000 such keys, and we give a page 15 s (bug [4207](bugs/4207-versioned-replica-stops.md)).
Three kinds of key are written again and again under new names: batons, the catalog's segments, and backlogs. Deleted crawls leave such keys under `warc/` too.

## Batons
| option | verdict |
|---|---|
| One name, written again | A bucket may limit the versions of a key, and a lock keeps them all |
| Renew more seldom | A copy of the store that is younger than the last renewal passes for the owner |
| List from the baton that the cluster holds | An old copy holds an old one, so it could never take over |
| A folder for each era of eight hours, and one that names the eras | Chosen. The first has at most 2,880 keys, and the second gains 1,095 a year |

An era's first baton is its name, so beginning one takes one write. A take-over begins an era.

Format 14's folder may be too full to list. Its owner lists only from the baton that it holds, and a take-over only the last hour. The first renewal leaves one more baton there, which shuts out a copy that still runs format 14.
We first stopped looking there once an era had begun, and so missed a take-over by that release (bug [5183](bugs/5183-take-over-by-format-14-is-unseen.md)).

`TestNoFaultCostsAnOwnerItsBaton` asked for exactly two objects right after a take-over. It now asks for two after the heir's next renewal, beside the one in format 14's folder.

## The other folders
A list of what we have copied, kept in the main store, would spare the listings. But those matter most when that store is lost or has gone back.
So once a bucket has named a version, we list the replica by its versions. Deleted keys count towards those pages, so each page comes soon, and only the whole grows.
That needs `s3:ListBucketVersions`, as erasing does. Without it the listing is the plain one.

New records and backlogs no longer wait for a listing of the replica (bug [4206](bugs/4206-replica-lacks-records-at-lag-zero.md)).

We let ecf4331f begin a replica on MinIO, and added 432,000 deleted batons, 450,000 deleted segments and 450,000 deleted backlogs. After the upgrade, a new crawl's file was there within 2 s, and its record at the first look, after 6 s.
The first comparison took 144 s in one run and 98 s in another, which showed as lag. The machine was shared. The listing's test also passes on Ceph 16. Amazon was not tried.
