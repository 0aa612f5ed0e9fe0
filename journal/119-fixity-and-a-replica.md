# 119. Fixity, and a second copy

Nothing read the store to check it. Damage was found by whoever needed a page, perhaps years after the last good backup, and only an operator could restore it.
The code is `internal/coordinator/fixity`, from 53c5007. Only the chosen designs were built, so the others have reasons and no measurements.

## One operation
A sealed file is no longer one object. It may be extents that it shares with its neighbours, a layout and its twin, index tables, a volume's list, a thinned crawl's runs, or an imported file's pieces.
But each has a CRC-32C that can be reached from the manifest, since format 2. So `archive.Item.Objects` turns them all into objects with *pieces*, and one function checks, copies, restores and mends.

| option | why not |
|---|---|
| compare the two copies, or their ETags | It does not say which is right, and does nothing without a replica |
| a new digest for each object | Old files have none, and one made now would bless damage that is there already |
| copy the whole object from the side that passed | Two files share an extent. A copy that is sound for one can be damaged for the other, and would overwrite good bytes |
| **build it piece by piece, from whichever side is sound** | Chosen. It keeps the bytes between the pieces, and fails if neither side has one. It also mends two copies that are damaged in different places |

## The patrol
A time for each crawl would be 10 million writes to the catalog in each period. Instead the ledger has one cursor, and about a hundred stretches with a time each. `checked_at` is read from those, and so may be early by a 128th of the period.
A round is paced by bytes to take nine tenths of the period. That alone does not bound the gap for one file: when later crawls are deleted, its place moves towards the end. So a file is also due nine tenths of a period after its stretch was last passed.

A bad sector gives an error and not wrong bytes, and would have stopped the cursor for ever. So a piece that fails eight times while the store answers counts as damaged.

## The replica
| option | why not |
|---|---|
| workers write to both stores | A slow replica holds up commits, and old files need a second mechanism |
| compare listings now and then | 20 million objects in each pass, and again for each new leader |
| follow the catalog's files by time of sealing | Deleted crawls that others need are in no such list, and thinning makes objects without a time |
| **a debt in the ledger, written by the transaction that retires, thins or deletes** | Chosen. Beyond 50,000 debts, a cursor takes their place, which is the one that fills a new replica |

Nothing is deleted from the replica merely because the cluster does not know it: after a return to an old backup, that is the only copy.
A restore asks before and after its upload whether the crawl still has the object. Upkeep's own later looks do not cover thinning.

## What it costs
Crawls of two objects each, on the simulated clock, all retired while the replica was away. With [the patch](experiments/119-cost-of-fixity.patch), one run each:

    FAIRSHARE_FIXITY_CRAWLS=55000 go test ./internal/coordinator/upkeep -run WhatFixityCosts -v

| requests for each crawl, to the store and the replica | 5,000 crawls | 55,000, so that debts overflow |
|---|---|---|
| catching up | 4.06 and 3.00 | 4.51 and 3.00 |
| a new leader's first five minutes, all upkeep included | 0.07 and 0.01 | 0.02 and 0.00 |
| a round | 3.14 and 2.01 | 3.08 and 2.00 |
| the ledger's revisions in that round; the patrol's bytes there | 156; 4,389 | 156; 4,389 |

Ten million such crawls would thus take 4 requests a second from the store. That size was not run. All bytes pass through the leader: a petabyte is 143 MB a second from each side. Beyond that the work would have to go to workers.

With real processes, all on two cores of a shared machine, one tenant kept 64 calls of `verify` open for a crawl of 300 MB. Runs alternated:

| the other tenant | without | with |
|---|---|---|
| crawls 20,000 pages, in s | 4.45, 4.62, 5.24 | 4.23, 5.65, 5.21 |
| crawls 3,000, in an earlier run | 0.73, 0.97, 0.95 | 0.98, 1.06, 1.58 |
| downloads 400 KB, median ms | 2.2, 2.2, 1.6 | 2.7, 2.7, 1.8 |
| verifies that crawl, in s | 0.61, 0.92, 0.39 | 0.62, 1.21, 0.93 |

In the same cluster, each of the large crawl's 162 objects was flipped or deleted on one side, and the leader was killed 1.8 s after a call of `verify`. Both copies were whole 5.5 to 9.1 s later, in six of six tries.

## What the tests found
`TestContractOfFixity` harms all of about 30 objects in eight ways while about 28 outputs are read. With `FAIRSHARE_TEST_LONG=1 FAIRSHARE_TEST_TROUBLE=1` and `scripts/minio.sh`, it passed three of three times on folders, on buckets, and from formats 2, 6 and 7. Before that it showed three wrong guesses:

- **"No reader returns a byte that has not passed a checksum, so none is wrong."** A file's warcinfo record has only gzip's checksum, and another file's passes that too. When one object had overwritten another, WASAPI served the wrong first kilobyte. The record must now name its file (3b0e62d).
- **"Bytes after the last piece do not matter."** A restored file kept the tail of the larger one that had overwritten it. Sizes are now checked where they are known (14b8e4e). Those of an extent and of a volume without an index are not, and such a tail is never served.
- **"Every byte has a checksum."** A volume without an index ended in an empty block that nothing named. New ones lack it.

A simulation also showed `checked_at` older than the period, for a crawl in which the cursor stood. It now goes by the part that the round has yet to pass.

## Open
- A single record is still judged by gzip's checksum alone. Another record of exactly its length at its place, in an object that has overwritten its own, would be served until a check. The test's pages differ in length.
- Two copies that are damaged within one piece, of up to 4 MiB, are not combined.
- The replica has no records of crawls, and no collections' indexes. The first have twins in the store, and the second are made again.
