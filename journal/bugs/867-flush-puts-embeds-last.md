# 867. A flush puts embeds behind all links

Status: open
Still wrong: In a large crawl, embeds can fall behind their host's links if over about 5,000 wait at once, or just after the store has failed. A cancel then leaves their pages without them. So does `max_pages` if dozens of hosts are asked without a delay, or for pages that were saved while a list of about a million seeds was read. Nothing warns of that.

**Found by** an independent check of the core.

**Showed as** a crawl of 1,000 sites with default politeness, which ended at `max_pages` with 27,981 of 28,624 pages lacking their pictures, and no warning. Without any limit, 11 of 6,600 pages were rendered, since the scripts that they awaited never came.

**Cause.** Only young embeds go before their host's links. The sieve admits several flushes' worth of links at once, so most embeds were flushed before any could be taken. The room that `max_pages` keeps counted neither the embeds that awaited the sieve, nor those of another site that were not loaded.

**Fix.** A flush leaves waiting embeds out, and they stay young under new numbers. So do those in hand, whose marks otherwise use up the 4,096 of their host. Under `max_pages`, the partition takes those that a flush has no room for, all known embeds are counted, and a host's links wait once about 1,000 of its embeds await the sieve.

| pages without their pictures | before | carried | also those in hand | and links wait |
|---|---|---|---|---|
| 1,000 sites, 2 pictures a page, default politeness | 27,981 of 28,624 | 0 of 10,000 | | |
| one site, 2 a page, no delay | 5,649 of 7,099 | 1 of 3,334 | | |
| one site, 30 a page, no delay | | 19,913 of 20,554 | 1,539 of 2,775 | 1 of 1,291 |
| 40 sites, 30 a page, no delay | | 2,378 of 7,102 | 268 and 628 of about 3,600 | 220 of 3,431 |

Each figure is one run on busy cores. A bound on the lead of a whole crawl would mend the last row, but would stop it while a new holder downloads its seen-set, or a long list is read. A second stored queue for each host would mend all, and was not built: the window, the sweep, postponement and the front all assume one.

**Cost.** Up to three quarters of the young URLs may be carried, so such a crawl flushes up to four times as often. Under `max_pages`, a host that is asked without a delay waits for the sieve, except while a list is read, which stopped a crawl for 18 s. A small `max_pages` is reached only once the whole list is read, since the embeds wait for that ([172](172-links-wait-for-the-list.md)): 15 s for 1.5 million seeds. With that list and default politeness, 533 of 4,115 pages still lacked pictures. The format is unchanged.

**Test.** `TestACrawlThatHasSpilledEndsAtMaxPagesWithItsPagesWhole` in `internal/partition`, and `carry_test.go` in its `frontier`, whose last test is expected to fail. The frontier's model now lets a link pass embeds that were carried behind it and then flushed.
