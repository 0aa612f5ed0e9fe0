# 102. Fewer uploads on a large worker

A polite worker with 302 crawls made 28 PUTs for 1,000 URLs at 2d4cedb, the ledger's included. The aim was 12. We listed the store by time to see what they were.

    lab/cost/compare --bin PROGRAM --s3 --peer none polite     # steady_write_per_s, at 792 URLs a second

| one run each | PUTs for 1,000 URLs |
|---|---|
| a crawl commits early at 20 MiB, and not at 8 or 10 | 20.5 |
| a pack waits 40 ms more for a crowd, and takes 16 MiB; the ledger's copy waits 40 ms for the rest of a burst; a large worker keeps pages of up to 4 MiB with the others | 16.5 |
| a commit with an [extent](100-sealed-where-it-lies.md) goes in its pack's call | 13.4 |
| a fast crawl's small commits get extents too, which spares copies | 14.6 |
| a slow crawl's one large page stays in the shared pack, and a page on its way to the store hurries no commit | **11.7** |

The crawls woke at the same moment, but took 30 ms to reach a pack that stayed open for 4. So each second had five packs, and three or four copies of the ledger, each stored twice.

Of the nine a second that are left, about four are the ledger's, one is the pack, two are the giants' extents, and the rest are films and frontiers. The margin is small, and the last figure is from a single run.
Ending the 302 crawls after 28 s adds about 40 PUTs for 1,000 URLs, which this leaves out. The price is up to 80 ms more before a page is shown as saved.
