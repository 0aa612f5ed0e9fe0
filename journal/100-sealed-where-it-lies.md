# 100. Fast crawls and large files are sealed where they lie

Records that are many enough for an object of their own go into an *extent* in their crawl's folder, and stay there. A sealed file lists its extents, and copies only what lay in packs.

## The problem
[Sealing](02-packs-and-sealing.md) read each byte, hashed it three times and wrote it again. So the store moved 3.0 bytes for each that it kept, and a large file went to disk four times.
A prototype that only listed ranges of packs showed the gain, and lost data: neither readers nor the collector knew the list.

## Who keeps an object alive
| option | |
|---|---|
| sealed files name ranges under `data/` | The collector would have to know the files of every crawl that ever ran, also after a restore. One that it missed would lose pages |
| the store copies, by `UploadPartCopy` or a hard link | Parts need 5 MiB, and Ceph still reads and writes them |
| **the writer names the object into the crawl's folder** | Chosen. The collector cannot touch it, and deleting a crawl already deletes its folder. A mistake leaves garbage |

An extent has only records. The log would have stayed for good with its cookies, and the entries would add about 0.4% to the real mix, so both go into the shared pack. So `warc/ID/*.warc.gz` is still all records, as valid WARC.
A file with extents has no object under its own name. Otherwise a script that took that from the bucket would get a sound WARC with few of the pages.

The list, or *layout*, has a checksum for each span, and is stored twice. In the ledger it could have taken 50 KB for a file. `archive.Spans` and `archive.Objects` are what a check of fixity, or a replica, needs.

An extent that was never committed goes when its crawl retires, or when the search for strays finds it below the floor. A layout or a log that cannot be read keeps all.

## Checksums
MD5 and SHA-1 are made when a file is first listed, from bytes that pass the CRCs of their capture, and are stored beside it. A WACZ's SHA-256 is carried on likewise. A file without extents gets all three as before.
The list waits for them. A shorter page would have been quicker, but a client that counts pages would then pass over files. A begun file is finished although its lister has gone: a review found that an impatient client never got its list.

## Large bodies
One pass over the spool makes both digests. The upload then reads the spool through the headers of its gzip member, so the second file has gone. Sixteen pieces of an unknown body of over 1 MiB are compressed on trial.
We kept the spool. A record's digests come before its body, and an upload that fails must be repeated without asking the site again.

## Measured
`lab/cost/compare --s3 --check`, on five cores of a shared machine. [Entry 101](101-the-cpu-of-a-real-url.md) has the CPU.

| | 2d4cedb | now |
|---|---|---|
| bytes written and read for a byte of `fast`, in one run; two earlier builds gave 1.25 and 1.27 | 3.0 | 1.19 |
| the same for `polite` | 3.1 | 1.65 |
| times that a large file goes to disk | 4 | 2 |
| the first listing of 1.1 GB, in three runs | 0.01 s | 2.4 s, 3.4 CPU-seconds, and one more read of each byte |

Three fault tests put nearly all records into extents, through storms, restores, deletion and thinning. They passed 73 seeds (`FAIRSHARE_TEST_LONG=1 FAIRSHARE_SEEDS=160 go test ./internal/faulttest -run WhereTheyLie`).
The storm caught each of three planted bugs in five seeds of five: a collector that takes extents, a commit that does not wait for its own, and a search for orphans that skips one.

## Wrong guesses
- **That a commit with an extent could call the ledger by itself.** Each call renews the lease, so the ledger takes one of a worker in each batch, or ten a second. 36 fast crawls then took 10 to 11 s in place of 7. Such a commit now goes with its pack's others.
- **That a threshold of 1 MiB would do.** A sixth of a fast crawl's bytes came in smaller commits, and a polite crawl's PDF passed for speed. `fillsExtent` now remembers five seconds, and leaves the largest page aside.

## Limits
- Sealing no longer finds damage in a fast crawl's records. The first download or listing does.
- A giant has an object for every few MiB. Only its first 5,000 are searched for orphans when it retires, and the search for strays sees five million objects a day.
- An extent that two files share stays whole until thinning has let go of both.
