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
