# 867. A flush puts embeds behind all links

Status: mended

**Found by** an independent check of the core.

**Showed as** a crawl of 1,000 sites with default politeness, which ended at `max_pages` with 27,981 of 28,624 pages lacking their pictures, and no warning. Without any limit, 11 of 6,600 pages were rendered, since the scripts that they awaited never came.

**Cause.** Only young embeds went before their host's links. The sieve admits several flushes' worth of links at once, so most embeds were flushed before any could be taken. The room that `max_pages` keeps counted neither the embeds that awaited the sieve, nor those of another site that were not loaded.

**Fix.** A host's queue has three stored lanes: links, embeds, and the targets of redirects. Each has its own cursor in the host's record, and its own range of keys in the queue tree. No link is given out while another lane has a URL, even one that is yet to be loaded. The window, the sweep and postponement still see one host. Targets have a lane of their own because their redirects are held meanwhile, and a host of pictures may have millions of embeds.

The room that `max_pages` keeps now also counts the embeds that a new holder has yet to sieve or load. If the window is full, those of hosts outside it are handed over after each batch of the sieve, and not only at a flush. That takes at most 25,000 at a time, and further ones wait, which is [a limit](../../docs/limits.md#crawls-that-end-early). To bring the others' hosts in out of turn would need an index of them, and was not attempted. A crawl that ends with embeds pending warns `embeds_not_fetched`, also if it is cancelled ([entry 166](../166-limits-stop-only-links.md)).

The first fix had a flush carry waiting embeds over under new numbers, and had a host's links wait for the sieve. It held for about 5,000 embeds, and is gone:

| pages without their pictures | before | carried | also those in hand | and links wait |
|---|---|---|---|---|
| 1,000 sites, 2 pictures a page, default politeness | 27,981 of 28,624 | 0 of 10,000 | | |
| one site, 2 a page, no delay | 5,649 of 7,099 | 1 of 3,334 | | |
| one site, 30 a page, no delay | | 19,913 of 20,554 | 1,539 of 2,775 | 1 of 1,291 |
| 40 sites, 30 a page, no delay | | 2,378 of 7,102 | 268 and 628 of about 3,600 | 220 of 3,431 |

Each figure is one run on busy cores.

**Cost.** Format 11. A host's links wait while its stored embeds are loaded, and so while the store is away and the worker's cache lacks them. Near `max_pages`, a new holder lends no link until it has sieved what it has inherited. Embeds that an earlier format has flushed stay among the links.

**Test.** `TestACrawlThatHasSpilledEndsAtMaxPagesWithItsPagesWhole` in `internal/partition`, and `lanes_test.go` and `rescue_test.go` in its `frontier`. The frontier's model lets no link pass an embed that has been admitted. `TestACancelWarnsOfTheEmbedsThatSavedPagesLack` in `internal/faulttest`.
