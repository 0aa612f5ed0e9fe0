# 81. Merges and checkpoints of billions

**The problem.** Each checkpoint listed every table, which was 9.8 MB at ten billion URLs, and a giant makes one each second. Nobody had measured merges at that size.

## Checkpoints
The merger puts 256 tables of a run on a *shelf*: an object with their names, for the garbage collector, and their descriptions. A shelf stands in its run as one table, so merges and floors are unchanged, and it is read only when a cursor reaches it.
A checkpoint of ten billion URLs now has 33 KB for its trees. With the young URLs and the front, commits take about 600 KB a second at 1, 3 and 10 billion alike (the benchmark of [80](80-the-seen-set-at-ten-billion.md)).

The price is one more round trip for a cold run, and up to 2 GB for each input of a merge that stay stored until the merge has passed their shelf.

| option, weighed on paper | why not |
|---|---|
| commits that hold only the changes to the trees | a checkpoint would still list all, and a new holder and the collector would have to read it |
| larger tables | they are built in memory, and a step of a merge would hold up the smaller ones for seconds |
| shelves of shelves | not needed below a trillion URLs |

## Merges
A run is merged with the newer ones when they are 15 times its size, or 7 in the seen tree. There was also a rule that 32 runs are merged whatever their sizes.
We took that for a rare case. But a tree with more than two levels has 32 runs again and again, and the oldest was rewritten each time. We noticed when the made-up queue, with 36 runs, began to merge a quarter of itself.

Among 32 runs, the merge that is nearest to its ratio now begins. Runs of over 256 MB in a large seen tree have a ratio of one, since each costs every search a request.

| times that a record is rewritten in 700,000 flushes | before 7c9ea1c | now |
|---|---|---|
| queue | 1,368 | 5.5 |
| seen tree | 24.9 | 7.5 |

`go test ./internal/partition/frontier -run MergesRewrite -v` counts these with the real rule and no data. At 17,500 new URLs a second they come to 12 MB a second.
