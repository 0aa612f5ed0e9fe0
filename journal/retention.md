# Ended crawls leave the ledger

## The problem
430,000 crawls finish on an ordinary day, and every coordinator holds the whole ledger in memory. Yet a
library expects to list, download and delete last year's crawl.

## What we do
An ended, sealed crawl's record moves to the store after an hour, or sooner if 2,000 newer ones have
ended. It is stored first and forgotten second, and readers look in the ledger first, so none is missed.

We considered one object for each thousand records, which costs fewer writes. But deleting a crawl
would mean rewriting an object, and the store's names have one content only. So a crawl is two objects,
its record and an empty entry under its tenant, named so that a listing yields the newest first. A page
of retired crawls costs one read for each. The ledger remembers the newest retired id: a status or a
page above it never touches the store. That was too slow at the design target, so coordinators now also
[recall the latest that were retired](lists-without-the-store.md).

Deleting writes only to the ledger, so it works when the store is full. The mark that it leaves hides
the record at once. The leader removes the crawl's objects within seconds, and again after an hour, in
case a seal or a retirement was on its way. A leader frozen for longer than that, in the middle of that
very write, could bring a deleted crawl's record back, though not its files.

Idempotency keys stay in the ledger, because a start must not wait for the store. They last 24 hours
(`--keep-keys`), but only the latest 500,000 are kept: an ordinary day's, and under three hours' at the
design target. A key never expires while its crawl is in the ledger.

## The soak
`go run ./lab/cmd/lab run soak`: 20,150 crawls in ten minutes, on three coordinators and eight workers.
Every check held, including a download of each crawl at the end, nine in ten of them retired by then.
The store ended at 1.02 times the archives, with no pack left. Figures are the largest among the nodes,
from `/metrics` and `/proc`.

| After | 2.5 min | 5 min | 7 min | 9 min |
|---|---|---|---|---|
| Keys in the ledger | 13,618 | 19,541 | 23,378 | 27,550 |
| etcd's file, MiB | 16 | 16 | 16 | 16 |
| Coordinator: resident MiB | 118 | 124 | 133 | 139 |
| Coordinator: goroutines, descriptors | 180, 62 | 181, 62 | 181, 62 | 182, 64 |
| Worker: resident MiB, descriptors | 42, 194 | 42, 185 | 43, 176 | 43, 179 |
| Packs, MiB | 133 | 118 | 117 | 133 |

The ledger is not flat there. It gains one key for each crawl, the idempotency key, and ten minutes
are not 24 hours.

With `--set 'cluster.flags=[--keep-keys=1m]'`, so that keys expire within the run,
it is flat, and every check held again:

| After | 2.5 min | 5 min | 7 min | 9 min |
|---|---|---|---|---|
| Keys in the ledger | 11,555 | 11,437 | 11,229 | 11,528 |
| Coordinator: resident MiB | 120 | 123 | 127 | 122 |

The difference is about 1 KB of resident memory for each key. At that rate a full day of them costs each
coordinator some 500 MB, which we have not run. An operator who cannot spare that should keep them for less.

These runs were made before coordinators [recalled retired crawls](lists-without-the-store.md#the-soak), whose memory also grows until it reaches its bound.

## A file that lands after retirement
Retiring a crawl lists its folder once, and deletes the files that lost the race to be sealed. The [last check](checked-last.md) saw the collection
test fail 3 times in about 235: a frozen sealer's upload had landed after that, and stayed. It costs room only, as no archive names it.

Listing every folder twice would mend that, but 50 crawls end each second at the design target, and a listing asks every shard of Ceph's index.
So the second look, 30 s later, is only for crawls that had a job fail, or are older than the leader's term. The test then passed 240 times of 240.
An upload that lands later still, or a change of leader in those 30 s, leaves the file until its crawl is deleted.
