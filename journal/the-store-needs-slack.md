# The store needs twice the room that we planned

Three long runs on separate VMs ended with a full disk. We had sized the stores from the archives, since the soak had
ended at 1.02 times those. That figure is for crawls that have ended. While they run it is 1.7 to 2.2 times, or more.

## The ordinary day with Ceph
Six VMs of eight cores: five with a Ceph host and 60 workers each, and one with the sites and the clients. The coordinators
were on that one and on two of the five. The load was `lab load ordinary-day`.

| version, seed | copies | pages a second | Ceph was full after | it then held | for pages of about |
|---|---|---|---|---|---|
| 8181679, 11 | 3 | 4,700 | 510 s | 28 GiB | 16 GiB |
| ce71939, 12 | 2 | 5,300 | 677 s | 42 GiB | 24 GiB |

**Neither run was audited**, so they show a rate and no more. Both times we tried to make room by lowering the pool's copies,
which left placement groups inactive, and the archives could not be downloaded. The second had run its eleven minutes by then.
By the coordinators' own histogram, which counts from admission and includes the 1,920 crawls that were submitted in the first
45 s, 98.0% of 4,904 crawls started within 250 ms and 99.7% within 2 s. The busiest coordinator used 0.86 cores, the workers 8.5,
and Ceph 6.3.

In the first run, saving stopped for four minutes, and went on by itself within seconds of there being room. A full Ceph does
not say that it is full: it stalls, and then answers `SlowDown`. Crawls that had fetched everything were meanwhile said to be
limited by politeness, which ce71939 mends.

## A giant with the folder store
`lab run giant-frontier`, on one VM with 24 GB free. At dea0f49 it reached 80,074,472 URLs in 48 minutes, with a store of
20 GB, 2.24 times the archives. Exactly-once and completeness held, and workers stayed under 353 MiB. The audit failed on one share: the
giant's own, 77.9%, as its holder's core was full. That led to [fetching on borrowers](a-giant-on-real-processes.md). The repeat, at e359fd2,
filled the disk after 40 minutes, and two coordinators, which shared that disk, exited. It was not judged.

## Where the room goes
This is from the code and from listing the store. We did not measure the parts.

- **A pack lives until its slowest crawl is sealed.** A giant's section is sealed within minutes, and is then stored twice until
  the polite crawls in the same pack reach `--seal-age`, 30 minutes. So the last half hour of pages may be there twice.
- **A giant's frontier is named far ahead.** Its objects get [a later generation](garbage-collection.md), 20 µs for each URL, so
  that a slow merge can still commit. At 70 M URLs that is 23 minutes, for every object, and the frontier uploads 900 bytes for
  each new URL. Most of it is garbage long before it may be collected.

Both are bounded by time and not by the archive's size, so they matter to small stores. Both have been [mended since](repacking.md).
