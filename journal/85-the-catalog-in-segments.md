# 85. The catalog is sorted trees whose roots the ledger names

Ended crawls share segments, and an index of copy-on-write trees finds and counts them. With 10 million, the first page of a list takes 0.1 to 0.5 s in a coordinator that has read nothing yet.

## The problem
[Each ended crawl had objects of its own](03-garbage-and-retention.md#ended-crawls), seven by format 7, and the store's listing was the only index. WASAPI's first page must count all files, so it read every record: 25 to 50 s for 100,000 crawls (H8).
The filters `schedule` and `warning` read 5,000 records for a page that was mostly empty. Each new leader listed two objects of every crawl, and a deposed one could store a deleted crawl's record again, so the ledger had to remember who might.

## Options
Only the last was built. The others were given up on arithmetic, for 400 tenants and batches of 250 crawls.

| | why not |
|---|---|
| segments by time, each with a summary of its tenants | Any filter with many values, such as a schedule or a name, makes the summaries as large as the data |
| an LSM tree with tombstones, on `archive/index`'s tables | A count must then subtract tombstones that it has not read, and a deleted secret stays until a merge happens to pass it |
| one copy-on-write B-tree | A crawl has rows under its tenant, its name and its schedule, so each would rewrite about three leaves: more than the seven objects |
| records in the tree itself | A lost leaf would block all writes to its range, and nothing would be left to say which crawls it had |
| **three such trees of 4 MiB, 128 MiB and the rest, and records in segments** | |

A row is in exactly one tree, so counts add up, and a deletion removes it from where it is. New rows enter the smallest, and 512 KiB at a time move on, round the keys. So one operation, the edit of a tree, does adding, deleting and merging.
Each child's row sums up its count, its tags (state and warnings) and the range of its crawls' starts. A count reads the two edges of its range, and a rare warning reads only the leaves that have it.

## What keeps it right
- **One transaction makes a version count.** All objects of a change have new names, and the ledger takes it only from the leader, as the next version. The keys `retiring/` and their rules are gone.
- **What a change replaces is listed in an object,** and deleted after the store has witnessed the change and `--gc-grace` has passed. We first meant to wait 3 s. But an operator may take the ledger back by a minute when both copies of one of its objects are bad, and would have lost the root.
- **Names begin with their version,** so an object of a change that never counted can be told from one that may yet. The leader checks new objects each minute, and 5,000 older ones of each kind every ten, which also replaces lost twins.
- **All rows follow from a crawl's entry,** so a crawl can be deleted without its record. And the entry follows from the record, so an index that has lost both copies of any node is made again (`catalog/mend.go`).
- **Old records move in the background.** One change adds them and makes their objects garbage, so a crash leaves both or neither. Readers look at the old objects first. A damaged record stays where it was, with its old rules.

`PATCH` of an ended crawl is an `Editor.Add` of the new record, which replaces the old one, and a call of `Cache.Changed`. A filter by collection is one more group in `rows.go`.

## Measured
    go test ./internal/coordinator -run '^$' -bench FiveYears -benchtime 1x -timeout 0 -years.crawls 10000000

One run on three cores of a shared machine, which took 16 minutes and 18 GB. The crawls are made up, with one file each, and go through the real editor and ledger. The store is in memory, and each read waits 10 ms.
Each call goes through the HTTP handler of a new coordinator. The large tenant has 1,158,008 crawls and the small one 4,222, which is the worst case: no two of its crawls share a segment.

| ms (reads) | operator | large tenant | small tenant |
|---|---|---|---|
| crawls | 101 (12) | 91 (27) | 168 (206) |
| `limit=1000` | 125 (31) | 202 (189) | 753 (1,962) |
| `state=cancelled`, one in 1,000 | 321 (289) | 283 (276) | 128 (16) |
| `warning=`, one in 20,000 | 366 (360) | 268 (264) | 53 (5) |
| `schedule=`, of 1,800 runs | 169 (216) | 156 (216) | 66 (9) |
| `name=` that none has: an empty page, and a cursor | 411 (404) | 434 (480) | 105 (18) |
| WASAPI | 104 (21) | 101 (32) | 173 (211) |
| WASAPI with any bound of time | 100 to 112 | 104 to 127 | 164 to 188 |
| `collection=` | 169 (224) | 244 (228) | 104 (18) |
| `crawl=`, a whole `filename=`, or `*.warc.gz` | 134 to 155 | 117 to 121 | 108 to 189 |
| `page=1000` | 245 (35) | 279 (49) | 66 (11) |
| `page_size=2000` | 329 (58) | 392 (314) | **2,386** (5,755) |
| `filename=` with a middle part of a name | **20,052** (30,710) | 254 (1,797) | 65 (21) |

The 10 million are 527,374 objects with their twins, or one for 19 crawls, and 7.9 GB. Retiring one more, in batches of 250, takes 0.96 writes and 15 KB, where it took seven writes.

**Two misses, of which one is mended.** The page of 2,000 read each crawl's entry twice and its record once, to tell whether it is damaged. It now reads the entries, and 128 records: 380 ms and 2,145 reads, in a second run with 5 million crawls. A part of a name can be anywhere, and the count must be exact, so that call reads all names. An index of trigrams would be several times the size of all else.

**The upgrade** was run once on real processes and a folder in memory: a22cef2 had 100,004 ended crawls in 700,028 objects, and its WASAPI took 14 to 37 s. The new release was started on that, and its coordinator killed after 28 s.
The records had moved within 71 s, and the old objects were gone after about two minutes. WASAPI counted 100,004 files in every call, in 6 to 9 s meanwhile and 0.03 s afterwards.

## Limits
- A search by `name` looks at 500,000 crawls for a page, and may have to be followed for twenty pages.
- A segment has about 90 small records, so losing both of its copies damages as many crawls.
- The root of a tree of over 5 million rows is not made again, for lack of memory. It must be restored.
- A deleted crawl leaves a tombstone for 30 days, as before. A folder store still reads the names in `warc/` to sweep for strays, but once an hour and in bounded memory.
