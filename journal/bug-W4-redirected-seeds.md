# W4: seeds that redirect stopped widening the scope

**How it showed.** Beyond 2 MiB of redirects' targets, further sites had only their landing page, and nothing said so. Seed lists had mended that for more than 1,000 seeds,
but fewer could still reach the bound through chains of redirects. And a target that the crawl had found before stayed a link or an embed, so its own links and redirects were judged too strictly.

**Cause.** Targets travel in the terms to every borrower, so they have a bound, and `addSeed` dropped what was beyond it. The seen-set drops a second sighting of a URL.

**Fix.** At the bound the crawl goes over to the way of seed lists: further targets become keys in the frontier, which checks the links that workers cannot. The log also remembers each target, and a queued URL
becomes a seed when it is lent. A target that was fetched before its seed is not searched again, which is part of [W10](bug-W10-order-of-finding.md).

**Tests.** `TestEveryRedirectedSeedWidensTheScopeHoweverManyThereAre` and `TestASeedsTargetIsASeedAlthoughItWasQueuedBefore` in `internal/partition`.

**Cost.** Eight bytes of the log for each redirected seed.

It was checked independently, by reading how the change at the bound meets borrowers and a new holder. Nothing more was found.
