# 440. Any key makes a low tree, and tall tables are read whole

## The problem
A table's block ended at 32 KiB, even with one row. So n keys of that size made n levels and n * n / 2 blocks (bug [4701](bugs/4701-long-keys-kill-every-leader.md)).
An import of 3.6 MiB stored over 1,500 MiB. The level is one byte, so level 256 was read as a leaf.

## The writer
| option | verdict |
|---|---|
| Cut keys to some length | No. Lookups need whole keys, and each new kind of row would have to remember the rule |
| A wider level | It ends the panics, and leaves the square |
| Store only as much of a key as parts two children | Equal keys and long common beginnings still fill a block |
| At least four children in each inner block | Chosen. Inner blocks are then at most a third of the leaves. That import stores 55 MiB, against 41 MiB with shorter forms |

## What is already stored
We first meant to call a tall table damaged, since damage has an index made again. That would have lost things.
A deleted crawl's listing cannot be made again. And each such crawl would have warned `damaged`.

So the reader reads them whole. A block of level 0 whose values are all places of other blocks is an inner one. A new leaf ends with a mark, so it may hold any value.
A scan of a tall table still takes n * n / 2 reads. So a node that has met one makes the file's table again from its rows by offset, which have short keys.

## What was merged from them
The panic was the lucky case. Where the earlier reader took an inner block for a leaf and did not panic, it stored a sound table that lacks rows: a volume's, or a collection's.

| option | verdict |
|---|---|
| Make every collection's index again at the upgrade | All lookups would wait, for a fault that few clusters have |
| Look for the false rows | Filters may have dropped them, and a lookup of a lost row meets none |
| Look at the sources | Chosen |

A new volume or table says `read_whole`. Before a node trusts a volume without that, it finds the height of each part whose table has over 300 KB. If one has 256 levels, it reads the parts instead.
The leader looks once at each earlier table of a collection. If that is tall, or one of its crawls was misread, the collection's index and search index are made again.
We had first left out the crawls that are in no table yet. Their search index stayed empty, so each term now looks at those too, while the collection has a segment of an earlier format.

A file is sealed at 8 MiB of entries, so Japanese forms give it only about 230 levels. But a `%` takes one byte in an entry and three in a key.
With 300 such POSTs, ecf4331f listed 46 of an import's 600 captures, found none of its 300 pages, and did not panic. After the upgrade all were there.
If a crawl with long keys had two files, ecf4331f never ended their volume, and wrote 16 GB in five minutes.
