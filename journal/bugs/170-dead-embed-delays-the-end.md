# 170. An embed at a dead site delays a small crawl

Status: open
Still wrong: A small crawl that embeds a file from a dead site ends up to 10 s late, or 70 s if that takes connections.

**Found by** `lab run news-day` ([entry 65](../65-short-rests.md)).

**Showed as** small crawls that end late. No page is lost.

**Cause.** Each crawl waits for itself to see that the site is not merely slow, or down for a moment ([605](605-hosts-given-up-early.md)).

**Fix.** None is possible without losing embeds. Until a slow site answers, it has sent just what a dead one has, so a crawl that ends sooner at the one gives up the other.
[A wait of 2 s](../experiments/170-give-strangers-up-sooner.patch) was tried. The crawl ended after 7 s, and not 71. But sites that answer after 12 s or 55 s lost all their pictures in `TestASlowImageHostIsNotGivenUp`, and `TestOneTimeOutDoesNotGiveAHostUp` lost one too.
A memory of dead sites that crawls share could not help the first crawl. And it would let one crawl's failure cost another its embeds unasked, once the site is back.

**Test.** `TestAnEmbedAtADeadSiteDelaysNoSmallCrawl` in `internal/partition` is expected to fail.
