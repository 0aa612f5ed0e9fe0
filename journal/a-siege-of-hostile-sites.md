# A siege of hostile sites

With one or two crawls of each hostile kind (`lab run hostile`) no node died and memory stayed at 245 MiB, but
a neighbour got 57% of its share. Reading the code for missing bounds suggested worse, so we wrote
`lab run siege`: 39 hostile crawls on two one-core workers, beside 8 large and 71 small ordinary ones.
All runs were on a machine that was busy with other work, and each is a single run.

| | small crawls that finish | stretch p99 | share: worst, median | peak memory |
|---|---|---|---|---|
| before (cd123e6), 512 MiB | 19 of 71 | none | 0%, 0% | 456 MiB |
| after, 512 MiB | all | 1.2 | 72 to 83%, 87% | 460 MiB |
| 256 MiB | all | 1.3 | 72%, 85% | 240 MiB |
| 128 MiB, before the two changes to shares and `MatchReader` | all | 2.3 | 64%, 71% | **178 MiB** |

`hostile` now passes, with shares of 92% at worst and 96% in the median, and 265 MiB.
No lease was lost in the runs whose logs we read. **The siege still fails its bar of 90% for shares**, and at
128 MiB its bar for memory.

## What was wrong
- **A job in the lane could not be interrupted.** A pattern within the API's bounds takes up to a second
  over one URL, and a page has thousands, so both workers stopped saving pages for good. Now a page that is
  large, or has patterns, or follows a flood of links, works in turns of 2 ms. `MatchReader` lets even one
  match yield. Any job that overruns by 25 ms stops counting against the lane.
- **One lane for all large pages.** A page of 900 KB waited behind million-link pages: a stretch of 11.4 at
  128 MiB. With lanes for three sizes it was 2.3. Patterns run after the document has been let go.
- **Links had no bound in sum.** 48 waiting pages could each swell to 32 MiB. A page's links now take at most
  1 MiB and four times its size, up to 16 MiB, and a crawl with 4 MiB unstored searches no further page.
- **Spool files had no bound.** Failing a download for want of room would fetch it again and again, so it is
  not read for a while, and its deadline moves. Two responses may overdraw, or all could wait for ever.
- Each crawl could keep 12 MiB of robots.txt; now all share 5% of memory. Each redirected seed copied all
  the others, and went to every borrower, even if the scope stayed the same.
- The worker's report waited for each partition's lock. It now repeats the last demand instead.
- The collector's limit left out the program's own 29 MiB.
- **Stalled crawls kept their shares booked**, and the slots went to whoever was near: a crawl of weight 2 had
  20, one of weight 5 had 9. Capping what a stalled crawl is owed raised the median share from 75% to 84%.
- **Dripping sites sat on 5 slots with a share of 2.7** until their timeout, since no one neighbour was short
  enough to abort for. With twelve of them alone (`--set groups.drip.count=12`, the other hostile groups
  removed) the worst share was 83%. Evicting one request every 3 s gave 80%; evicting all the excess, 89%.

## What is left
The causes were found and mended [later](where-the-neighbours-time-went.md); this is what we knew then.

Without hostile crawls neighbours get 97%. Two dripping crawls alone made that 93% (before evictions), bombs and
huge files alone 92%, and link floods, robots.txt and headers together 85%. In the last two the workers' CPU is
full, and they count 62 of 64 slots as busy while the sites see fewer: we take the difference to be time that a
request, holding its slot, waits to be scheduled. Three guesses did not move the median of 84% by more than
three points: sleeping 1 ms after every 4 ms of slow work, keeping the CPU after a long wait for it (removed in
ddebe58), and two cores, which the lanes then fill as well.

At 128 MiB the heap profile shows 30 MiB of buffers for 64 slots, and up to 57 MiB for one million-link page. Such
sites need 256 MiB.
