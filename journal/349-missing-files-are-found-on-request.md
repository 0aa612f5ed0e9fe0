# Missing files are found on request

## The problem
A manual whose style sheet answered 404 replayed bare. Nothing named the pages that needed the file, and `retry` answered 409, since a 404 is no error that may pass.

## Who counts the pages
| option | for | against |
|---|---|---|
| The index alone | no record is read | An entry names only the first page that led to its URL. The style sheet of a thousand pages would count one, like any picture |
| The holder, while it crawls | exact, also for scripts' requests | The frontier drops a URL that it has seen before its outcome is known. Counting needs a stored number for each embed, on every page's way, and old crawls would have none |
| The job that indexes text, as first planned | it reads each page anyway | It runs only for crawls in a collection whose search is on. A segment would also have to change with each retry, or hold every page's embeds |
| **The coordinator, on request** | any crawl of any format, and nothing is stored | It reads pages again, so it needs bounds |

Only the last was built. It first scans the index, and reads no record if no file has gone wrong. The work takes turns like a download's, and its result is cached like a download's layout.
Beyond 20,000 pages it reads an even sample. Each file still counts for the page that first led to it, so the sample loses the counts of rare files, and not the files.

With pages of 30 KB and 50 links in a store in memory, and one missing style sheet, the first call took this much CPU time in three runs on a busy machine. A second call took under 0.1 ms.

| pages | CPU seconds |
|---|---|
| 2,000 | 0.47 to 0.51 |
| 20,000 | 3.4 to 3.6 |
| 60,000, sampled | 3.3 to 3.4 |

## Which URLs a retry may name
Only those that the crawl has come to. A retry carries the crawl's session and secret headers, so a free choice would let any curator make requests in the name of a colleague.
So the list has only files that were tried, and each of its rows can be retried. Embeds that were never asked for are left to the warnings.

## What we had not foreseen
- The index of a retry's download dropped only errors that may pass. With a 404 kept, a replay tool takes that, since it is nearer in time to the page. Now any replaced error goes.
- A retry counts depths from its shallowest seed. After a retry of one deep URL, a later retry of all the rest would have had too little depth. A retry of chosen URLs therefore keeps the old depths.
