# Sealing: any worker, no lease, no disk

## The problem
A commit leaves a crawl's records in a pack that it shares with its neighbours, often one page to a
span. Libraries want ordinary WARC files, a download wants few requests, and a pack cannot be deleted
while any crawl needs it. So records are copied once more. That copy must cost the crawls little, and
it is the step after which the original is deleted.

## Who seals
The design had the holder seal from its local cache, with a fenced commit. We did not build that. A
finished crawl has no holder, and a giant's holder is the worker with the least CPU to spare. The
leader gives each job to the least busy worker that is asking.

A seal needs no lease either. Committed bytes never change, so any copy is a true one, and the ledger
takes only a file that begins at `sealed_bytes`. Of two workers with the same job, the second is told
that its file is useless, and deletes it.

We first meant to name files by generation and check them against the floor, like packs. Then an upload
of 1 GB has to beat the floor, and finding orphans means listing millions of files. Files lie under
`warc/CRAWL/` instead, with their start in their name. One that has lost its place can never be
committed, which needs no floor to know, and one listing finds it when the crawl is retired.

One answer is dangerous. A worker whose seal has landed may freeze, and repeat its call after the crawl
has left the ledger. "No such crawl" must then not mean "delete your file".
`TestOnlyTheFirstOfTwoSealsCountsHoweverOftenItIsSent` holds that.

## How the bytes move
A spool file would make sealing fail just when a disk is full. The sealer gives the store an
`io.ReaderAt` that fetches spans on demand, through a 4 MiB window. Every reading of a span is checked
against its CRC, so every try of an upload sends the same bytes, and the digests see each byte once.

The price: the S3 client reads an object twice, to sign it and to send it. Files up to 16 MiB, which
covers small and polite crawls, stay in memory between the two. Larger ones read their spans twice.
We have not measured that against a spool. Adjacent ranges are not merged: a crawl has two spans side
by side in a pack only when the first is about 4 MiB already.
[Since then](repacking.md), large files are read once, and repacked spans are merged.

Hashing runs 256 KiB at a time in the lane that parses pages, where it counts as one more crawl.

| Measured, on a folder store in memory | |
|---|---|
| One core, 1 MiB spans (`go test -run - -bench Seal -cpu 1 ./internal/archive`) | 276 MB/s; 4.3 MB allocated for a file of 128 MiB |
| So, for a standard page of 7 KB | 0.025 ms |
| A real crawl of 750 pages of 8 MB | files of 1,001 MB and 181 MB; no worker above 71 MiB |

## When
At 1 GB, at 2,000 spans (each checkpoint repeats the list), after 30 minutes, and as soon as a crawl
has stopped and been released; [fast crawls sooner](repacking.md). A suspended crawl's log is then copied to an object of its own, and an
idle running one writes a checkpoint every ten minutes, so neither keeps old packs alive.

A crawl with 50,000 unsealed spans stops fetching. It learns of sealing from the answers to its
commits, and a stopped crawl has none to make: as first written it would have waited for ever. It now
sends empty ones.

## Limits
- One crawl's files are sealed one after another.
- Small files are never merged. A polite crawl makes about 50 a day, each a key in the ledger until it ends.
- A damaged span is never sealed, and neither is anything after it. The leader logs that and tries
  again every minute; the crawl stops once it has 50,000 spans.
