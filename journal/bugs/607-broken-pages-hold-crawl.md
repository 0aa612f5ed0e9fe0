# 607. A few broken pages hold a crawl for an hour

Status: partly mended
Still wrong: Pages that always fail can keep a crawl running for an hour if they are a site's last 60 or more, or if no `HEAD` shows that their site is well, as when it refuses those.

**Found by** an independent check of the known defects.

**Showed as** small crawls that had not ended after 150 s, and as `lab run hostile` failing `finishes`.

**Cause.** A page with `max-age` was no control, and no HEAD cleared a 502. A site that refuses HEAD had no control at all. Each host on a silent address had to time out by itself.

**Fix.** Three kinds of evidence were added. The first two count only after a minute, so that a restart of one part of a site costs no page.

- If a cache may have answered a HEAD, the next has a query that no cache has seen, and the one after it such a path. The query alone lost pages in outages behind a real nginx whose key was the path. After a gateway's error the path lies beside the failed page, and so reaches its server. Both obey robots.txt and exclusions. For a gateway's error the first must be for an inner page, since a front page may be the gateway's own. Believing the plain HEAD was rejected, since a cache that leaves no trace serves it while its site is down.
- Where HEADs show nothing, an answer that is beyond our bounds, such as too large a header, is itself a control. Any noise did at first, which cost 51 pages in an outage. At first, pages that only hung up were then left without one, if the others had had their last tries. So at such a site that counts too.
- Once an address and port have taken no connection for 30 s, a worker dials them once at a time, and its other requests there fail at once (`web/fetch/silent.go`). The opening of a connection has no name in it, so that dial is theirs too. While each such failure was still followed by a rest, 1,000 hosts took over 270 s. With a wait of 70 s they took 219 s, and over 270 s on a busy machine. They now take 169 s there, against 210 s on addresses of their own.

What is left looks just like an outage, to every request that we may make. Only a GET for a saved page could tell some of those cases apart, and the first promise forbids it.

[Making the fresh tests by GET](../experiments/607-test-by-get.patch) where HEAD is refused was tried. It ended the crawl with a broken last page within three minutes. But a chain of ten pages, one of which was down for 90 s, then saved as few as one (`TestAPageOnWhichTheWholeCrawlHangsIsWaitedForLikeASeed`), so it was not kept. [Waiting two minutes first](../280-a-broken-page-or-one-that-is-down.md) lost pages too, and that entry shows why every such attempt must.

A retry that a site had served nothing had no control either, so each retry of a page that stayed broken took the hour. Its plan now has two pages that the old crawl saved, or else a file, for each of 256 origins.

**Cost.** If a part of a site is down for over a minute, while both of those HEADs are answered, up to 60 of its pages are saved with their errors and a warning. That can hit scripts among static pages. Sites behind caches now get HEADs when pages fail.

**Test.** `internal/partition/fresh_test.go` and `internal/web/fetch/silent_test.go`, and `TestPagesThatAreStillBrokenHoldNoRetry` in `internal/coordinator/server`. `TestABrokenLastPageOfASiteThatRefusesHeadHoldsNoCrawl` and `TestASitesLastHundredPagesHoldNoCrawlIfAllAreBroken` are expected to fail.
