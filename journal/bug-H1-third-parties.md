# H1: small crawls never finished when their sites embedded the same few hosts

**How it showed.** At 300 crawls a minute, seven in ten never finished. [Widening such hosts](29-hosts-that-many-sites-embed.md) mended that, as `TestHostThatManySitesEmbedHoldsNoCrawlUp` shows.
Checked independently on real processes, all of 1,006 crawls finished, and their stretch at p99 was 1.27 once the hosts were known.

A host that nobody had asked yet was still slow to widen. When forty crawls came to one in half a minute, the slowest took twelve times as long as it would alone.

**Cause.** Two turns in three went to robots.txt, which was shared only once eight sites' files had been fetched. And a crawl told the gate of a fetched file only with its next turn, up to 20 s later.

**Fix.** An embed that waits counts towards sharing robots.txt, though not towards width. At a narrow host, a crawl reports its first fetched file at once.

**Tests.** `TestARushAtAHostThatNobodyHasAskedYetIsSoonOver` in `internal/gate`, whose slowest crawl takes 20 s, and 47 s without the gate's part of the fix. `TestTheGateHearsOfAnEmbedBeforeItsHostIsAsked` in `internal/partition`.

Checked independently by reading, an embed that only waits adds no connection, and cannot push out one that does.

**Cost.** One more call to the gate for each crawl at a shared host of under eight connections.
