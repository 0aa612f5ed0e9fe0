# 266. The halves of a split narrow one frontier

**The problem.** Both halves of a split open the same log. Each must give out only its own URLs, and their counts must add up. The queue of a giant has gigabytes, which a split must not read.

## Options
| option | verdict |
|---|---|
| Hide the other half's keys from every reader | The sweep, merges, samples and the backlog of a collection would each need the range. The counts would still need a pass over the hosts |
| Rewrite every tree | It takes as long as the frontier is large |
| **Rewrite only the hosts tree** | A URL is pending only if its host's record says so, so the other half's URLs are gone for every reader at once. The same pass gives the counts |

The first two were judged by reading the code, and were not built.

Tables that lie wholly in the other half are dropped, and merges drop the other foreign keys of the seen-set. The sieve passes over foreign links that were waiting. The four queues that mix domains, such as that of the links which a limit has stopped, are read and queued anew. So a frontier with over 100,000 such items does not offer to split.

## Counts
We first meant each half's `discovered` to be its settled URLs plus its pending ones. But a link to a picture and an embed of it can be pending under two keys, and count once. Only a scan of the queue could tell. So both halves make the same inexact count, one adds it and the other subtracts it. The sum is exact, and only the sum is shown.

The count of `depth_limit_reached` stays with the old half. If the new half later reaches such a URL by a shorter way, the count is too high.

Failures are stored by digests, so a half cannot tell its own. Both drop them, and hosts in trouble begin their patience again.

## What the tests found
- The old half believed an answer of the root that did not yet know of the new half, and so told a render that nothing more would come. A half now ignores the totals until the root has adopted its first commit.
- A part split before the root had ever adopted it. The root adopted the new half first, and a render looked for a page that the archive lacked. That was 4 of 200 runs of one seed, and none of 400 since a part offers to split only once it is adopted.
- Bug 2520, which needs no split.

A crawl that was whole may not have kept its links that are out of scope. If a seed moves after such a crawl has split, the part that hears of it mails all the others to read their pages again.

    go test ./internal/partition -run ThatSplits -divided.seeds 1000
    FAIRSHARE_TEST_LONG=1 go test ./internal/partition/frontier -run Halves

## Time
A half of 2 million hosts first took 21 s to open from a store that needs 20 ms for a request, since it read the hosts tree in 949 small pieces. It now reads ahead to the end of each table, and takes 2.0 s. Its part fetches nothing meanwhile. We have not timed a larger one.

    go test ./internal/partition/frontier -run '^$' -bench Narrow -benchtime 3x -list.seeds 2000000
