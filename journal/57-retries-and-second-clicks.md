# 57. A retry owns the pages before it, and nothing that is sent twice acts twice

## Deleting a crawl that has a retry
At 2d4cedb a retry held only what its crawl had missed. Whoever took it for the better archive, and deleted the first, lost most pages without a word.

| option | verdict |
|---|---|
| 409, as for a base | Programs that delete a retried crawl, as the manual allowed, would break |
| Copy the pages into the retry | A deletion would need room, and deleting is how room is made |
| **Hide the crawl, and keep its files until its last retry is gone** | One key in the ledger. The price is that the quota is freed only then |

The ledger must know a crawl's retries after they have moved to the store. Marks in the store, as for bases, would cost a listing for every crawl in every list, since a crawl now names its retries.
So each retired retry keeps one key, which counts against its tenant. Those of older releases are found by [the review](56-secrets.md#at-rest). Until that has ended, any older crawl that is deleted is only hidden.

## Its downloads
`/warc` stays the crawl's own records, since `saved`, `/cdx` and WASAPI are defined by those. `originals=true`, which meant "stands alone", now also adds the earlier crawls.
It is the default wherever people download: in a WACZ, on the command line and in the dashboard. `export/parts.go` merges the indexes, and drops a broken response only if a retry has a better one.

A WACZ has one WARC for each crawl. With a single WARC, its digests could be had only by reading every record before the viewer could begin.
For three crawls of 30,000 tiny pages, in memory on three cores, laying out took 0.40 to 0.49 s against 0.60 to 0.68 s. The gap grows with the pages' size, since the first reads none.

    go test ./internal/archive/export -run - -bench BenchmarkRetry -benchtime 3x -count 3

## Parameters
The library can refuse unknown parameters, but it passes over repeated and malformed ones, such as `name=100%`. One step before every call under `/v1` refuses all three.
pywb's source shows that it sends `closest=` empty together with `sort=closest`, so that is accepted. Package `archive/cdx` knows only lines, so that an index of many crawls can use it too.
A filter that nothing passes took 0.57 to 0.63 s over the 90,000 entries above, in its tenant's turns.

Filters on the list of crawls have no index. A page ends after 5,000 crawls or half a second, with a cursor, which the manual had always allowed.

## The dashboard
Each fault had been mended before in one form, and not in the others. Now all forms go through the same three functions.

| fault | now |
|---|---|
| A form sent fields that its user had not touched | `read.changes` compares it with a copy of itself as it was shown. Hosts got a `PATCH` for that |
| A lost answer made a second thing | `create` keeps the key in the tab until an answer comes. A tenant's first token is derived from the key, so it can be shown again without being stored |
| A deletion whose answer was lost ended in 404 | `order` takes that for success after a try that may have landed, and so does the command line |

A time for which buttons are dead after a click would have been a guess, and would ignore quick hands at the keyboard. The browser already counts clicks by its user's own setting, so the second is dropped.
Resume also no longer appears where Suspend was.
