# 86. Any run can be deleted, and its originals stay

A deleted crawl is hidden at once. The leader then finds which of its records later crawls name, copies those, and deletes the rest.

## The problem
[A base could not be deleted before all that followed it](39-revisits-and-retries.md), so a library could not keep only its last year of a schedule. A download with originals also opened their crawls one by one, each after a barrier in the ledger: 0.6, 1.6 and 5.1 s at runs 100, 300 and 1,000.

## Who needs what
| option | |
|---|---|
| each crawl lists the crawls that it names | A site whose articles last makes run n name all before it: 1.6 million rows for 1,800 runs. Crawls of older formats have no such list |
| a count on each original's crawl | Each run writes up to 1,800 keys in the ledger, and a wrong count loses pages for good |
| **read it from the index, when something is deleted** | Nothing is stored but each crawl's parent, and a schedule that deletes nothing costs nothing |

A revisit can name only its base's records, or what the base names. So for a stretch of deleted crawls it is enough to read the nearest that follow and still count, which is usually one. When a crawl goes, its children take its parent.

The ledger decides whether a deleted crawl is *in use*: by a retry, a schedule, or a crawl that is still in the ledger. Nothing new can begin to use it, so a verdict from one revision stays true, and needs no lock while an index is read for hours.
A chain with such a crawl retires at once, or room would come back only after `--keep-ended`. Each doubt keeps data: a store that is away, a damaged index, or a record that an older format still has.

## Whole crawls were not enough
The first version kept or deleted whole crawls. That passes a test in which one page changes in every fourth run. But nearly every run of a news site has an article that lasts, so deleting would have freed nothing.

A sealed file is already an object, an offset in it and a place in the archive. So the needed records are copied into one object, and the manifest gets a file for each run of them, with holes between. Revisits keep their places, and readers needed three lines.
A file is thinned when a quarter of it can go, so each byte is copied at most three times on average. The change of the catalog that names the new files also makes the old ones garbage, and lowers the tenant's bytes.

## Measured
One run on real processes, three cores of a shared machine and a folder in memory: 1,800 crawls of a site of 250 pages, each against the last, with one page changed in every fourth. Every download had the 250 right pages.

| | crawls with files | charged to the tenant | WARC with originals | lookup |
|---|---|---|---|---|
| run 100 | 100 | | 135 ms | 8 ms |
| run 1,000 | 1,000 | | 99 ms | 2 ms |
| run 1,800 | 1,800 | 451 MB | 103 ms | 3 ms |
| 1.6 s after the oldest 1,435 were deleted | 615, all needed | 92 MB | 127 ms | 5 ms |
| 1.8 s after all but the last were | 251, all needed | 0.65 MB | 122 ms | 3 ms |
| 1.6 s after the last was | 0 | 0 | | |

Whole crawls would have been 154 MB and 63 MB, by arithmetic. The download gained from two changes at once: crawls are opened side by side, and without a barrier each.

`TestAnyCrawlOfAChainCanBeDeletedAndItsPagesLastExactlyAsLongAsTheyAreNeeded` grows trees of crawls, some against bases that still run, and deletes at random through changes of leader and lost or late transactions. It reads every needed record, and wants no other crawl left.

## Limits
- A file with over 32 MiB of needed records stays whole, and so do the holes between the nearest of over 4,096 runs in one crawl.
- A kept crawl's name stays in its record, since the length of its `warcinfo` fixes its offsets. Its secrets go at once.
- Each kept crawl has a key in the ledger, which counts as 128 bytes of its tenant's room there.
- Examining walks the whole stretch of kept crawls, and reads all the index of the run after it.

## Checked independently
A review of this entry, 85 and 87 found no way to delete a live object or lose a crawl. It proved two faults, and both are mended (`upkeep/thinned_test.go`).

- **A chain that was deleted oldest first stayed in a full store.** Only a change of the catalog put a needed crawl in doubt again, and that takes room. The later runs are small, so the first could stay for good, hidden from its owner.
  Now a deletion that the catalog has lacked for 30 s has all its tenant's kept crawls examined again, twice a minute.
- **Thinning deleted a crawl's mark of damage.** The next run then stored a revisit of a lost original, in place of the page.

Chains of 21 to 27 crawls and retries were begun by each of the formats 2, 6 and 7, upgraded, and deleted at random while coordinators were killed: one run for each, on real processes.
The survivors' WARC, WACZ and lookups stayed the same byte for byte, lists and WASAPI were right, and nothing was left in the end.

The script `dedup` of the recorded check had become weaker: it downloaded only the latest run after a deletion. It now downloads every run that is left, after each one. It passed with

    lab/promises/check.sh --strict --calm 30 --storm 130 --with dedup,orphan-retry,schedules,retry,empty-disks,old-majority --seed 31001

The fault test of revisits catches two new planted bugs. The frontier's shelves and standbys were only read, and the full store was simulated.
