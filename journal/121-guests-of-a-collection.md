# 121. A moved crawl stays a guest where its embeds are needed

## The problem
A run with `only_new` replays from the embeds of earlier runs in its collection. A review found that moving either run left the later one without its styles and pictures.
Deleting the earlier run outside any collection then lost those for good, since [deletion](108-deleting-and-pruning-runs.md) kept embeds only for a crawl's own collection.

## Options
Only the last was built.

| option | why not |
|---|---|
| refuse the move with 409 | runs move one at a time, so a whole watch could never be moved |
| keep the records, and list them nowhere | nothing is lost, but the later run still does not replay |
| give each member's part of the index the rows that it needs | every run would repeat the shared embeds, and a lookup would open up to 256 crawls for each |
| **make the earlier crawl a *guest* of each collection that needs it** | chosen. It costs nothing until runs are parted |

A guest is a member like a deleted crawl, with the runs of offsets that are needed. So a crawl that is taken out of a public collection leaves its pages there no longer than it did.
A move cannot read the catalog's needs in its transaction, and a running crawl may have some that it has not committed. So the crawl first stays with all its embeds, and the leader narrows that once no such reader runs.
A later run that moves only raises a doubt about each crawl that it needs. Its embeds follow within about a second, or of its end if it was running.

Deleting a run raises no doubt, since that would add up to 256 keys for each crawl of a batch. The leader looks at each guest again after a minute instead, at eight a second.

## Checked
`FAIRSHARE_TEST_LONG=1 go test ./internal/faulttest -run Moved` has both kinds of move, a deletion, and an index that is made again.
We also ran 150 seeds of 40 random runs, moves among three collections, deletions and restarts of the coordinator, once. After each step every article replayed whole that had been in its collection for five seconds, or for ten after a restart, and at the end nothing was stored or charged.

## What is left
- Needs are at most 256 runs of offsets, whose shortest holes count as needed. That was harmless for keeping records, but a guest shows them. A later run that needed every second of 600 pictures
  left 256 of the other 300 public, after the first run had moved to a private collection. Serving no guest of a private collection would leave published runs without their styles. A fix needs exact needs, kept outside the head.
- A deleted crawl's own collection also lists the embeds that only other collections need.
- An embed that a later run fetched for an earlier run's page moves with the later run, since the earlier one's needs do not name it.
