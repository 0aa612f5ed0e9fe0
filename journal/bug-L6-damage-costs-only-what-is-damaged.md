# L6: one damaged page put all the sound ones out of reach

**How it showed.** One bit was flipped in a pack. Nothing after it was sealed, the download broke before it, and at 50,000 spans the crawl stopped and blamed its speed.

**The fix.** [Sealing](02-packs-and-sealing.md) leaves a gap and goes on, the crawl has the warning `damaged`, and it heals once the object is restored. The plain download must still break, or it would pass for whole.
So `/warc?skip_damaged=true` now gives every sound record, also from a sealed file that has rotted, with a `metadata` record for each hole. It finds records by the index alone, since a page could forge a record's beginning.

**Tests.** `TestSealingPassesOverDamageAndReturnsToItOnceItIsRestored` and `TestDamageCostsADownloadOnlyThePagesThatAreDamaged`.

**Any number of gaps.** Sealing used to stop at a crawl's 101st damaged place, to keep its head small, and in the end so did the crawl. Now only the first 100 gaps name their object, and each further one takes about 13 bytes
(`TestSealingPassesOverAnyNumberOfGaps`). Every gap holds a span, so the limit of 50,000 unsealed spans bounds a head at some 650 KB; losing every other span of an ordinary backlog adds 13 KB.
Gaps that swallow the sound pages between them would have kept heads smaller, but those pages out of WASAPI.

**What stays.** A crawl that has 50,000 damaged spans waits until some are restored, and its status says so (`TestACrawlGoesOnWithAnyNumberOfDamagedSpans`, expected to fail). And while a crawl's log cannot be read, all packs of its time are kept. Any of them may have its pages, so deleting them would turn damage that can be repaired into loss. They do not grow, and go when the crawl is restored or deleted (`TestAnUnreadableLogKeepsNoPackOfAnotherCrawl`, expected to fail).

**The cost.** Such a download reads everything twice, and waits up to 5 s at each gap that sealing has found, and half a minute at other holes. A crawl with many gaps has larger commits, and a key in the ledger for each file between them.

**Checked independently,** with 300 damaged places and with a lost log. The log took all sealed pages out of this download too. Now only what is unsealed is a hole (`TestTheSealedPagesOfACrawlWhoseLogIsLostCanBeDownloaded`).

**Why the limit of 50,000 stays.** To leave damaged spans out of the count is one line. But each must be remembered to heal, in the holder's memory and in every checkpoint, which garbage collection reads too. We measured that:

| damaged spans | holder's memory | each checkpoint |
|---|---|---|
| 50,000 | 14 MiB | 3 MiB, 32 ms |
| 500,000 | 141 MiB | 32 MiB, 309 ms |

A worker has 512 MiB for all its crawls, and a head grows with its gaps too. A store that keeps losing one crawl's packs would then let that crawl take down its neighbours, whereas the promises allow a crawl to wait for damage to its own stored state.
Sealing is due at 2,000 spans, so it takes 25 such backlogs, all lost, to reach the limit, or one that has grown that far while sealing stood still.
The holder now needs [a tenth of that memory](bug-H3-unsealed-spans.md), but checkpoints and heads are as large as they were, so the limit stays.

## We tried to lift the limit
Packs have no index, so each span must be written down somewhere. But it need not be in memory. We had the holder write each 10,000 spans of gaps once, as a *shelf*, and forget them.
A checkpoint named only the shelves. The collector read them one at a time, and the sealer, the index and downloads read those that they needed. That took about 150 lines and a new field in the log.
The crawl then went on, and every span could still be found. We gave it backlogs of 2,000 spans:

| damaged spans | in the holder's memory | each checkpoint | the head, if whole backlogs are lost | the head, if every other span is |
|---|---|---|---|---|
| 50,000 | 10,000 | 0.6 MB | 0.4 KB | 0.6 MB |
| 500,000 | 10,000 | 0.6 MB | 4 KB | 6.5 MB |
| 1,000,000 | 10,000 | 0.6 MB | 7 KB | 13 MB |

It failed in two ways, and was not kept.

- **The limit also bounds the head.** Scattered damage makes a gap for each span, and every commit writes the whole head to the ledger that all crawls share. At about 1.6 million gaps it would exceed a transaction.
  So the crawl would still have to wait, at 50,000 gaps. The other way is to let gaps swallow sound pages, which WASAPI would then leave out.
- **A shelf lies in the very store that is losing objects.** Today the holder writes the whole list again at each checkpoint, so a lost copy costs nothing. We deleted one shelf, and no checkpoint brought it back.
  Its 10,000 spans could then not heal even if their packs were restored. And the collector would have had to keep every crawl's packs of that time, for good.

So it turned a wait, which loses nothing, into a way to lose pages.
