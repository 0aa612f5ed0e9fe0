# Packs sealed later, or WARC objects written once

## The question
Each record is written twice: into a pack that a worker's crawls share, and later into its crawl's
file. The rival writes it once. At each commit a crawl's records go up as a WARC object of their own,
and stay there.

We built the rival in its cheapest form (303ad2a; removed in 02815db). Logs still share a pack, and
commits a transaction. Its files get no keys in the ledger, so it cannot list them, but it pays for
their digests. Crawling and downloading work, and every run below passed the audit.

## Measured
`lab run uneven`: 200 polite crawls, 3 giants and about 65 small ones on four workers; 41,000 pages and
310 MB. Two seeds. Ceph is `scripts/ceph.sh start`, one copy, with its CPU counted by `--store-pids`;
requests are from its gateway's counters. The machine was shared.

| | packs | written once |
|---|---|---|
| uploads | 958; 931 | 9,519; 9,828 |
| reads, before any download | 10,033; 10,101 | 244; 216 |
| MB uploaded | 625; 625 | 319; 319 |
| files for a crawl, about | 1 | 35 |
| reads to download everything | 300; 294 | 9,602; 9,819 |
| seconds to download and audit everything, Ceph | 3.2; 3.1 | 5.2; 7.8 |
| the same, folder | 3.5; 3.5 | 5.4; 6.7 |
| Ceph's CPU-seconds | 29.2; 29.4 | 37.1; 34.0 |
| pages per CPU-second, Ceph | 635; 631 | 575; 604 |
| pages per CPU-second, folder | 1,259; 1,208 | 1,141; 1,157 |

The rival's best case is crawls that never wait, whose every commit is large (`lab run cost --scale 0.25`):

| pages per CPU-second | packs | written once |
|---|---|---|
| folder | 2,230; 2,165; 2,395 | 2,173; 2,091; 2,290 |
| Ceph | 1,462; 1,448 | **1,907; 1,747** |

## Decision
Packs stay. Writing once saves half the bytes, and wins by a fifth to a third where all crawls are
fast and the store is Ceph. On uneven traffic it saves no CPU. And it does not give
what a library wants: a crawl of a day would be 86,400 files, most with one page, and each download
or export would fetch them one by one for ever. Merging them is sealing again, after paying for the uploads.

We did not build a hybrid in which large sections are born as sealed files. The second table is
about what it could gain, and it would turn a giant's files of 1 GB into files of a few megabytes.

## What we had wrong
We expected packs to win on Ceph by a multiple, since they need a tenth of the uploads. They save it a
fifth of its CPU at most. Sealing reads each crawl's section of each pack by itself, so the rival's 10,000 uploads come
back as 10,000 reads, which are cheaper and no fewer. **For polite crawls, those reads are now
most of the store's requests.** Sealing all the crawls of a run of packs together, or from a copy on the worker
that wrote them, would remove them. [Repacking](repacking.md) has since done it in a third way.

On S3, a file over 16 MiB also had its spans read twice ([sealing](sealing.md)), which is why
600 MB were read to seal 310.
