# 170. An embed at a dead site delays a small crawl

Status: open
Still wrong: A small crawl that embeds a file from a dead site ends up to 10 s late, or 70 s if that takes connections.

**Found by** `lab run news-day` ([entry 65](../65-short-rests.md)).

**Showed as** small crawls that end late. No page is lost.

**Cause.** Each crawl waits for itself to see that the site is not merely slow, or down for a moment ([605](605-hosts-given-up-early.md)).

**Fix.** None was attempted. A shorter wait would lose embeds, so it needs a memory of dead sites that crawls share. Even that could not help the first crawl, to which a site that never answers looks like one that is about to. And it would let one crawl's failure cost another its embeds unasked, once the site is back.

**Test.** `TestAnEmbedAtADeadSiteDelaysNoSmallCrawl` in `internal/partition` is expected to fail.
