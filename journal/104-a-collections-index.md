# 104. A collection's index

## The problem
Nothing found a URL across crawls. With one outlet's day of 96 crawls as a group of indexes, pywb took 15.4 s for a page of 43 URLs, and listed 191 captures for 96.
A year of that outlet has 35,000 crawls and 10 million captures. Runs end, move and are pruned all the time, and a link to cite must work as soon as its crawl has finished.

## The design
The index is some tables in the store, and a *membership* in the ledger for each crawl that the tables lack or are wrong about. The transaction that ends, moves or deletes a crawl writes that.
A lookup reads such crawls from their own indexes, and passes over their old rows. So the index is right at every revision, and merging only makes it quicker.

- The leader merges four parts of like size, or up to 32 while it is behind. A giant stays a part by itself.
- A crawl that leaves is struck by one bit in its table's key. The table is written again once a quarter is struck, or after a day.
- Tables can be read backward, so the newest or nearest of a front page's 35,000 captures needs a block or two of each part.
- Whoever finds a table damaged twice has all of them dropped, and the leader enters the crawls again from the catalog. Tables have no twins.
- An ended crawl's record must not change in the ledger, since it may be on its way to the catalog. New labels get a key of their own, which readers lay over the record, of any format, until the catalog has them.

## Options that we only reasoned about
| | why not |
|---|---|
| merge each crawl within five seconds, and read only tables | No giant could keep that, and a takedown would depend on the leader |
| one tree, as the catalog has | A run's 286 URLs fall into about 240 leaves, and pruning it would rewrite them all again |
| rows that say which crawls have left | Each capture that a lookup reads would need a second lookup |
| a list of struck ids for each table | A quarter of 130,000 crawls is 680 KB for each batch of deletions, where bits take 16 KB |
| merging as the workers' jobs | It would scale further, but a long merge would hold one of a worker's two sealers. The leader takes in about 380 crawls a second, and the design target is 50 |
| an index of words for `/pages` | It has about ten rows for each page. A scan takes about 1 µs of CPU for a page, and real search belongs to an engine |

## Measured
    go test ./internal/coordinator -run '^$' -bench Collection -benchtime 1x -timeout 0 -collection.crawls 35000

One real coordinator is called over HTTP by one client. Its store is a folder in memory, so **these figures have none of S3's latency**, of which a lookup would wait for one to three rounds.
The benchmark plays the worker, with real entries and records of one byte. All shared three cores of a busy machine. These are milliseconds at p99, in three runs between 790874d and ec2f9ff.

| 35,000 crawls, 10,010,000 captures | while 50 runs a second are added and 50 deleted | after a restart |
|---|---|---|
| an article or image | 19, 14, 31 | 2.4, 4.1, 2.0 |
| a URL that is not there | 24, 18, 30 | 1.5, 2.6, 1.9 |
| the front page nearest to a time | 22, 20, 20 | 1.7, 3.3, 2.3 |
| its 500 nearest | 33, 35, 36 | 8.6, 7.7, 6.3 |
| 1,000 lines of a host | 39, 40, 33 | 7.9, 9.8, 8.3 |
| the newest 100 pages | 56, 48, 60 | 22, 24, 21 |

The index had 7 to 19 tables, and 86 bytes for a capture. After the loss of all tables, the first answer came in 45 s (two runs). A word that none of the 735,000 pages has used up the 2 s of one answer.

What each part gains by itself, as medians of one run:

| | without | with |
|---|---|---|
| merging, at only 1,000 crawls: an article; the nearest front page | 12 ms; 40 ms | 0.5 ms; 0.6 ms |
| filters that neither decode the line nor take turns, over 1,000 captures | about 35 ms, scaled from 35,000 | 1.5 ms |
| [not waiting for other polls](106-small-downloads.md) | 20.6 ms | 0.3 ms |

## What we guessed wrong
- We first made the merge of the largest tables first. The benchmark ends over 400 crawls a second, and lookups then failed for too many parts. Now the merge of most parts goes first, and a lookup waits.
  That flood still leaves 4,400 to 8,400 crawls behind, and takes up to 111 s more to merge.
- A scan that had begun to yield could not begin again, so damage in the middle of a table was never mended. The test with a garbled table found that. A scan now goes on from its last key.
- Every list copied all labels that waited for the catalog, so one tenant's backlog would have slowed all. They are now kept by tenant, and bounded.
