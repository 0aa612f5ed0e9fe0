# 355. Slow downloads and imports

## The problem
At 76ead242, the WACZ of 100,000 small pages took 6.8 s, imports ran at 64 MB a second, and a WACZ of 621 MB with text took 54 s where the aim is 5.

## The measurement
One coordinator, two workers and the client shared three cores of a crowded machine, with a folder in memory as the store. *Small* is 100,000 pages in 92 MiB. *Mix* is 5,520 pages of Python's manual and 5,520 pictures, in 581 MiB. The program before and after the changes ran in turn, three times each, and was restarted for each run. The script is not in this repository.

| | before: seconds | CPU seconds | after: seconds | CPU seconds |
|---|---|---|---|---|
| the WACZ of small | 4.2 to 4.5 | 2.1 to 2.2 | 0.9 to 1.2 | 0.9 to 1.2 |
| the WACZ of mix with text, from the search index | 7.5 to 7.9 | 3.8 to 4.3 | 1.2 to 1.4 | 1.9 to 2.4 |
| the same, for a crawl in no collection | 33 to 35 | 18 to 20 | 11 to 13 | 12 |
| the import of small, with the workers' CPU | 6.0 to 7.6 | 6.2 to 8.0 | 4.0 to 5.0 | 3.7 to 4.6 |
| the import of mix, likewise | 4.1 to 5.0 | 2.2 to 3.0 | 3.9 to 4.2 | 1.9 to 2.4 |
| a tenth of small, from its import until a search has it all, likewise | 36 to 42 | 37 to 42 | 1.5 to 1.7 | 1.1 to 1.5 |

## What was wrong
The changes were timed together, so each one's part is known only from profiles.

- **The worst gap was none of the three.** Both workers were busy for minutes during the first measurement. They were indexing words, and read a whole span from the store for each page ([2980](bugs/2980-indexing-reads-a-span-for-each-page.md)).
- **A coordinator with fewer than four cores rests after each piece of work.** A piece can take 20 µs, and a sleep takes far longer. It now sleeps once 5 ms are due. That explains why the seconds fell more than the CPU. A coordinator with four cores or more never rested, and gains nothing from this.
- **Each record that was read alone got three new inflaters:** for its header, for its checksum and for its text. Making one costs more than inflating a small page. Inflaters are now reused, and one pass checks both header and checksum.
- **An import made a map of each header,** with names in lower case, which took a quarter of its time. It is a list now.

The first guess was that a WACZ's passes through the index were the cost. They take about a second for 100,000 pages.

## What is left
- The text of a crawl in no collection misses its aim. Its list of pages is still made twice, on one core.
- Small records are imported at about 23 MB a second, or 24,000 captures. The mix runs at 150 MB a second. One file is indexed by one core.
- [A collection's WACZ](353-a-collection-as-one-wacz.md) took 2.0 s for mix and 6.4 s for small, in one run each. With `site`, which reads every page once more, it took 5.3 s and 12.8 s. Small with text took 2.8 s.

## The memory of lists of changes
A tenant had four lists or diffs at once, and nothing bounded all tenants together ([300](300-a-check-of-changes.md)). The API now runs six at once, two for each tenant, and the leader counts for two tenants at once. The public pages already had room for only eight. The bound counts calls and not bytes, and was tested only in simulated time. An answer that waits for a slow client is outside it, and so are searches.
