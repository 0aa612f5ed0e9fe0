# L6: one damaged page put all the sound ones out of reach

**How it showed.** One bit was flipped in a pack. Nothing after it was sealed, the download broke before it, and at 50,000 spans the crawl stopped and blamed its speed.

**The fix.** [Sealing](02-packs-and-sealing.md) leaves a gap and goes on, the crawl has the warning `damaged`, and it heals once the object is restored. The plain download must still break, or it would pass for whole.
So `/warc?skip_damaged=true` now gives every sound record, also from a sealed file that has rotted, with a `metadata` record for each hole. It finds records by the index alone, since a page could forge a record's beginning.

**Tests.** `TestSealingPassesOverDamageAndReturnsToItOnceItIsRestored` and `TestDamageCostsADownloadOnlyThePagesThatAreDamaged`.

**What stays.** A head has room for 100 gaps, since it is written with every commit. At further damage sealing stops, and in the end so does the crawl, whose status then names the damage (`TestSealingPassesOverAnyNumberOfGaps`, expected to fail).
Its sound pages can still be downloaded. And while a crawl's log cannot be read, all packs of its time are kept. Any of them may have its pages, so deleting them would turn damage that can be repaired into loss. They do not grow, and go when the crawl is restored or deleted.

**The cost.** Such a download reads everything twice, and waits up to half a minute at each hole.
