# 486. Sealing without rounds

[Fewer spans](485-spans-follow-the-bytes.md) do not help a crawl whose parts commit often: 64 parts with `--commit-interval 100ms` make 290 a second. And at 25,000 pages a second, a file's 8 MiB of entries fill every two seconds.
Even a span in an extent costs a read, for its entries. A sealer yields to other users of the store, so on an uneven one it makes about one read at a time. One file then takes 5 to 50 s.

Before, several jobs ran only in rounds. All had the same head, and job *n* passed over *n* files. The next round began when the slowest had ended, and the first files were sealed alone.

## Options
| option | |
|---|---|
| [Sealers that hurry](experiments/370-hurried-sealing.patch) | Nothing bounded their reads across workers. |
| Job *n* gets a newer head | The leader cannot tell how many files that head has gained, since files are merged. |
| The leader cuts at positions that it has seen | A new leader has seen none. |
| **Each job claims a stretch of bytes** | Chosen. |

A job seals the records that *begin* in its stretch. So neighbours meet exactly, whatever their heads, and the leader need not know where records end. It guesses a length that makes one file, from the bytes, the entries and the spans. If it is wrong, the job makes two.
Claims are only in the leader's memory. The ledger still takes each file only in its turn, so a wrong claim wastes work and no more.

**The bound on the store.** At most 48 jobs of all crawls are ahead of their turn, and at most half of the runners. Each worker's reads still yield. So beyond the jobs that ran before, a busy store gets at most 48 more reads at once.

**Merges** ran one at a time for each crawl. By our count of its reads, one takes about as long as the fastest crawl needs for its 16 files. Four may now run at once. We did not measure that.

## Reading a span once
A bucket wants an object's SHA-256 before its bytes. So a file of over 16 MiB, which is not held in memory, was read twice.

| option | |
|---|---|
| A file on the worker's disk | Sealing would fail when that is full ([02](02-packs-and-sealing.md#no-file-on-the-workers-disk)). |
| An upload in parts | A crash leaves parts that only a lifecycle rule removes. |
| Send only the CRC-32C, which the spans give | A store that ignores that header would check nothing. |
| Files of 16 MiB | Too many for their users. |
| **Several objects of 16 MiB for one file** | Chosen. A file with extents has a layout already, which can name any objects. |

That holds for every file with extents, and for every file of a divided crawl. **A large file of any other crawl is still read twice.** It is one object, whose checksums sealing makes on the way, and such a crawl has about one span a second.

## While the root waits
A root with 50,000 unsealed spans still adopts nothing. Its answers now say so. The parts then stop, have the limit `sealing`, and report neither spans nor mail. They also send no mail while the root's memory has no room for it.
Each answer used to test every batch of mail against every part. A batch now remembers how many parts it has passed.

## Measured
64 parts committed 290 spans a second, at 1,160 pages a second, on three cores of a shared machine and a mock store of uneven latency. In one run of 200 s, 110 to 280 MB were unsealed, without a trend. Sealers read 1.08 bytes for each that they wrote, entries and logs included. The download had each of 231,973 pages once.
This change's own gain is from one more run of 100 s with it and one without. Both saved about 825 MB. With rounds, 778 MB were unsealed at the end, and rising. Without, it was 205 MB.
[On separate machines](487-the-mail-of-a-giant.md), sealing kept up with 28,000 pages a second.

## Tests that were replaced
Two tests asserted how rounds were cut. One now expects half of all runners, and not of the idle ones, since jobs no longer begin together. The other gives its jobs stretches.
A single failure among several jobs has a test of its own.

## What failed
- **The first simulation of the jobs fell behind without end.** A job that reached a runner just as its call timed out was lost, and its stretch was found empty only when its turn came. The runner now takes such a job.
- **A stretch's length first went by the ratio of bytes to entries at the last mark.** A crawl that began with small records would then have had small files for ever. It now goes by all since the mark before.
- **The lab's first workload did not stall ecf4331f.** Its store took 40 ms for every request, and sealers read 32 spans at once from a store that is even.
