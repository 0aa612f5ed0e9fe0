# 90. The short rests, checked independently

[The new politeness](65-short-rests.md) was checked independently, from outside. Model-written sites logged each request to real clusters (`fairshare up`, two workers), and a script held those logs to each sentence of
[the rule](../docs/fetching.md#politeness), with 3 ms of tolerance. Each case ran once or twice, on a shared and overloaded machine, over loopback. So no real round trip was tried, nor the end of a refusal's ten minutes.

| what was varied | result |
|---|---|
| `Crawl-delay`, the operator's limit and `min_delay_ms`: set before or during a crawl, at a site or a CDN, beside quicker crawls | held |
| `delay_ms` alone, `embed_delay_ms` alone, `PATCH`, schedules, retries, suspensions, crawls that follow each other | held |
| 403, 429 and 503, for one tenant and for two; for robots.txt, with a broken body, or met by a crawl with full rests; a refused connection; `Retry-After` | held. Another tenant stays quick until a second is refused |
| five tenants with mixed settings, four connections, slow bodies, redirects | held |
| a widened CDN, under 24 and 150 sites | held |
| `kill -9` of workers, the coordinator or both, in mid-page; a delay of 65 s through that | held, and no URL was lost |
| a crawl and a schedule of a22cef2, continued | both keep their full rests |
| 4 to 20 hosts on one address, also through kills | held: at most 39 requests in a second, of 42 allowed with `--max-width 1` |
| **150 hosts on one address, with one image each** | **84 requests in a second.** Mended: 38 |

## The bug
An address's quick connection is free once its last rest is over, and the gate looked for that rest only at hosts with quick limits. A host whose last file has been fetched has no users, and so no such limits.
So its rest was left out, and the next host got the quick connection at once. All tests of addresses had endless crawls. `go test ./internal/gate -run FewFiles` showed 95 requests in a second.

## The judges
- **The audit could not have seen it.** It took only a site's second request within a full rest for a quick one, so many small sites could exceed any width. It now counts every request of a crawl with short rests.
  A run of `news-day` at a tenth of its scale, with a crowded platform, and one of `national` with 6,000 domains, keep that bound.
- That a rest lasts no longer than the requesting crawl's own terms is sound. The boldest terms include that crawl's while it runs, so this counts only once it has left, and the simulations' judges always had it.
  It also lengthens the grace after a `PATCH` by one old rest.
- The test of crawls that follow each other had been deleted with the gate's long rests. It is back, for the minute that the gate keeps. The other deleted tests there were of mechanisms that are gone.
- `politeness` and `oneAddress` of `lab/e2e` keep their old assertions for `delay_ms` alone. The recorded check's news script allows no round trip, and so is stricter than the rule. Neither it nor the audit meets a 403.

## The two known bugs that became limits
Both are impossible to mend. A worker that dies before it can send a `Retry-After` on looks like one that met none. And a site can go on answering a frozen worker for any length of time, with no sign to anybody else.
A fixed wait would have passed the old test, whose answer came half a second late. It would only move the bound, and slow every recovery.
