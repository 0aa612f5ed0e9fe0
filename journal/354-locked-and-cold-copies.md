# 354. Locked and cold copies

## The problem
[173](173-cold-is-not-damaged.md) let a replica have Object Lock. But such a bucket has versions, so deleting a crawl only hid its pages. Nobody was told, and nothing but a lifecycle rule ever erased them. A cold copy was judged by its size alone.

## Erasing
| option | verdict |
|---|---|
| only a lifecycle rule | It erases, but reports nothing, and an operator must remember it. |
| list all versions of the replica each day | One request for each 1,000 objects, nearly all of which are alive. |
| a key in the ledger for each locked crawl | With locks of years, the ledger would grow with every deleted run. |
| an empty object in the main store, whose name has the date and the size (chosen) | A listing is both the report and the list of work. |

The leader tries to delete each version, and asks for the lock only when the bucket refuses. So legal holds and policies need no case of their own. It erases only keys whose newest version is a delete marker, and removes that marker last. Before each try it asks the catalog again, since a backup may have brought the crawl back.

Real processes were run with a replica in MinIO, and in Ceph 16.2.15. Each locked two crawls in compliance mode for 70 s, and deleted one. The list named the crawl within 10 s. Its versions were gone within 22 s of the lock's end, and the other crawl's stayed.

## Cold copies
173 declined to compare the checksum that S3 keeps, since ours cover pieces. But a check has just read the store's copy. If the pieces leave no gap, the SHA-256 of that reading is what the replica must have been given. This finds a cold object that was replaced by another of the same size. It cannot find damage that the bucket has done since.

Sending CRC-32C instead, and combining our pieces' checksums, would work even if both copies are cold. It was not built: a file's first record has no such checksum, and it would be a second hash.

MinIO tells the checksum of an upload in one part. Ceph 16 takes the header, and tells nothing. Cold storage was tried only with a mock, and nothing was run at Amazon. Amazon's documents of [delete markers](https://docs.amazonaws.cn/en_us/AmazonS3/latest/userguide/DeleteMarker.md) and of [the checksum mode](https://docs.aws.amazon.com/sdk-for-kotlin/api/latest/s3/aws.sdk.kotlin.services.s3.model/-head-object-request/checksum-mode.html) agree with the code. With KMS, the checksum needs `kms:Decrypt`.

## What the checksum costs a commit
A commit is one upload. `go test ./internal/store -bench Put/s3 -benchtime 100x` ran three times in turn, with the header and without, on three cores of a crowded machine. The figures are milliseconds.

| upload | store | without the header | with it | the client's CPU, without | with |
|---|---|---|---|---|---|
| 16 KiB | MinIO | 1.2 to 2.3 | 1.7 to 1.8 | 0.5 to 1.0 | 0.7 to 0.8 |
| 256 KiB | MinIO | 3.0 to 3.6 | 3.2 to 5.1 | 1.0 to 1.3 | 1.1 to 1.7 |
| 2 MiB | MinIO | 11.3 to 11.7 | 11.9 to 12.4 | 4.2 to 4.6 | 3.8 to 4.0 |
| 16 KiB | Ceph | 5.2 to 9.0 | 5.9 to 8.3 | 0.8 to 1.0 | 0.9 to 1.1 |
| 256 KiB | Ceph | 9.2 to 10.6 | 9.0 to 10.1 | 1.3 to 1.5 | 1.4 to 1.5 |
| 2 MiB | Ceph | 21 to 27 | 24 to 29 | 3.6 to 4.2 | 3.9 to 4.3 |

Only MinIO's 2 MiB differs beyond the noise, by about 0.5 ms. The hash itself takes 0.65 ms for each MB, and the request's signature uses it with or without the header.
