# 487. The mail of 25,000 pages a second

With [sealing out of the way](486-sealing-without-rounds.md), `domain-deadline` reached 28,000 pages a second on 128 workers, and its unsealed bytes stayed between 0.4 and 1.2 GB. Then its mail slowed it ([5361](bugs/5361-a-full-root-is-sent-mail-in-vain.md)), and filled the store ([5360](bugs/5360-mail-fills-the-store.md)).

*Mail* is the links that one part finds for another. It passes through the root's memory, and its sender keeps it until the receivers and the root have committed.

## What the store's objects showed
Each part wrote a pack about once a second. Those had 5 MB at first, 14 MB after a minute, and 24 MB from the third minute on, which is where a part stops. So the mail had been behind from the start, and each commit stored all of it.
We estimate the mail at 45 MB a second, and a batch's stay in the root at 3 to 4 s. That needs over twice the 64 MiB that the root had.

## Storing a batch once
| option | |
|---|---|
| Fewer checkpoints | The frontier needs one whenever its trees change. |
| Every batch in a section of its own | A small crawl's new holder would read one object for each commit since its root last answered. |
| **Shelves for mail of over 32 KiB** | Chosen. Smaller batches stay in the log, until a checkpoint finds that they together are so large. |

Each entry of the log lists the shelves that are still needed, so a new holder reads none that was confirmed long ago. Their packs are among the log's objects, so the collector needs no change.

A crawl of 16 parts with 100 new links on each page ran for 60 s on three cores of a shared machine, once with each program:

| | pages saved | written under `data/` | in the last ten seconds |
|---|---|---|---|
| before | 41,413 | 16.3 GB | 3.7 GB |
| after | 50,078 | 4.2 GB | 1.0 GB |

The mail is then about 12 KB for each such page, of 88. The frontiers write most of the rest.

## The root's room
Our first answer said only whether the root was full. That failed at this size, since all parts heard at once that it was not.
An answer now gives each part an equal share of what is free of three quarters of the room. A part may always send one whole batch while anything is free, and the last quarter takes those.

## What stands in the way
All mail still passes through one worker, twice. A crawl with many more links between domains will be bound by that worker's network and CPU. Parts could send their mail to each other, and tell the root only their cursors. That was not built.
