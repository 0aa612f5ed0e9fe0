# A partition's log in four pieces

## The problem
Resuming a small crawl may cost four store requests, whatever its age, and a head has a fixed size.
But a polite crawl commits one page at a time, for hours. A plain chain of commits makes resuming
cost a request for each; a checkpoint each time makes committing cost the whole crawl.

## Options
A head names up to four pieces: a checkpoint and three runs of later commits. Protobuf encodings of
a repeated field can be joined by concatenation, so merging pieces is a copy. What remains is when
to merge. The table gives bytes written for each commit, by a crawl that commits every page
(`go test -v -run LogOfAPolite ./internal/partition`, changing `log.keep`). For scale, the records of
a standard page take about 7,000 bytes.

| When all four pieces are in use | 300 pages | 3,000 pages |
|---|---|---|
| Write a checkpoint | 3,659 | 37,065 |
| Rewrite the last piece; checkpoint once that has cost as much as one | 1,273 | 4,399 |
| **The same rule at every piece** | **561** | **1,232** |

## Decision
The last: each piece counts the bytes written after it, and is folded in when they reach the cost of
folding it in. It is the ski-rental rule, applied at each level, and takes five lines. The first option
is what the design suggested ("its snapshot rides in a pack"); at 3,000 pages it would write five
times as much state as archive.

## What else is in the log
- The spans of the archive that are not sealed yet, so that a download needs the head and the same
  four reads, and nothing else.
- The robots.txt rules of the most recent hosts, up to 128 KiB. Without them a recovered crawl spends
  its first turn, and the rest after it, on robots.txt: a whole second of recovery at the default delay.
- The targets of redirected seeds, because they widen the scope.

A partition of 300 URLs, resumed after 250, holds 61 KB
(`go test -v -run SmallCrawlResumes ./internal/partition`).
