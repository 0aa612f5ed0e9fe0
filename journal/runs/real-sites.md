# Archives of real sites

This checks what a crawl fetches, and what renderers add, from outside: with sites that real programs made, and a Chromium that shares nothing with the crawler.
Everything ran on one machine of 32 cores whose load was between 25 and 230, so trust counts more than seconds. The figures are from d97d030†, 7f4de10† and the commit before this report.

## What fell short
- **Without a renderer, Heritrix has one URL more on one site.** It finds Swagger UI's `/openapi.json` by trying every string in the scripts, which took 97 requests where the site has 5 files. We do not guess.
- **With `max_pages`, the map had 10 of 13 pages whole** in the worst of twenty crawls. The last few pages lose their tiles, so a crawl of a dozen pages can miss nine in ten.
- **On the wiki of 30 articles `auto` once cost 36% of `all`**, where the aim is a third. The other run gave 27%, and 200 articles give 8%.
- **Hostile pages slow other crawls that need renders**, by taking their tenant's part of the browsers. Crawls without scripts notice nothing.
- **One crawl of the wiki stopped at 83 URLs.** That later proved to be [a fault of the test site](../35-what-a-crawl-fetches.md#a-crawl-that-stopped-at-83-urls), whose home page did not link to its articles.

## Completeness
    scripts/sites.sh 30
    lab sites serve .cache/sites/30
    fairshare crawl http://wiki.test/ --connect-to '*=127.0.0.1:7900' -o wiki.warc.gz
    FAIRSHARE_PYTOOLS=$(scripts/pytools.sh) lab sites judge .cache/sites/30 wiki wiki.warc.gz
    lab/peers/complete.py .cache/sites/30

Each site has 30 articles. An online Chromium opens each page with an empty cache, in real time, and scrolls to its end. The list of pages is made from the content. The table gives how many of the URLs that
it was served are in the archive, and in brackets how many URLs the archive has. Every crawl started from the home page with its default scope, and ended by itself. The crawls with a renderer also had the default politeness.

| site | asked for | Heritrix 3.13 | Wget | without a renderer | with one | pages whose text shows in replay |
|---|---|---|---|---|---|---|
| a blog (Hexo 7.3) | 103 | 103 (185) | 103 (118) | 103 (118) | 103 (118) | 37 of 37 |
| a wiki (MediaWiki 1.39, running) | 119 | 112 (987) | 116 (1,460) | 116 (550) | 119 (557) | 37 of 37 |
| a generator with hydration (VitePress 1.6) | 159 | 128 (184) | 128 (142) | 128 (144) | 159 (175) | 31 of 31 |
| a manual that scripts build (docsify 4.13) | 95 | 3 (9) | 3 (4) | 3 (5), warns | 95 (98) | 31 of 31 |
| a single-page application (React 19 and its router) | 125 | 2 (25) | 2 (3) | 4 (5), warns | 125 (127) | 31 of 31 |
| an API's reference (Swagger UI 5) | 5 | **4** (97) | 3 (4) | 3 (4), warns | 5 (6) | 1 of 1 |
| maps (Leaflet 1.9) | 346 | 35 (45) | 35 (38) | 35 (38), warns | 346 (350) | 31 of 31 |

The wiki and the generator give no warning without a renderer. Their text is in their HTML and shows in replay, and what is missing adorns it or is prefetched for later clicks.
`go test ./lab/sites` checks our columns with 12 articles. It takes a minute, or two on two cores, and building the sites takes 20 s.

The replay is that of pywb 2.10 as a proxy. Its two ways of rewriting pages did worse on complete archives of 12 articles. Rewriting on the server showed none of the application's 13 pages,
because it breaks module scripts. Rewriting in the browser (`client_side_replay`) showed them all, but only the manual's home page when a route after `#` was opened by its URL.

These sites are small, and we wrote their content and the application. None has advertisements, logins or video.

## With `max_pages`
A saved page is *whole* if the archive has all that Chromium asked for to show it. These crawls had a renderer and no delay.

| site, and its two limits | at first: 1 connection; 4 | now: 1 connection; 4 |
|---|---|---|
| the blog, 80 | 21 of 21; 22 of 23 | 19 of 19; 21 of 21 |
| 100 | 27 of 30; 25 of 25 | 26 of 26; 26 of 26 |
| the wiki, 200 | 15 of 15; 14 of 15 | 14 of 15; 14 of 15 |
| 400 | 31 of 31; 29 of 30 | 32 of 32; 31 of 31 |
| the generator, 100 | **0 of 21; 0 of 21** | 12 of 13; 12 of 13 |
| 140 | **0 of 31; 0 of 31** | 22 of 23; 22 of 23 |
| the application, 60 | 14 of 15; 14 of 15 | 14 of 15; 14 of 15 |
| 100 | 24 of 25; 24 of 25 | 24 of 25; 24 of 25 |
| the maps, 150 | **9 of 31; 10 of 31** | 11 of 12; **10 of 13** |
| 250 | **16 of 31; 20 of 31** | 18 of 20; 18 of 20 |

[The journal](../35-what-a-crawl-fetches.md#embeds-first) has the causes. The manual is one saved page, so a limit leaves out some of its routes, with `not_rendered`.

## Hostile pages, and faults
One page tried to reach listeners on loopback by fetch, POST, WebSocket, EventSource, beacons, STUN, TURN, prefetch, preconnect, speculation rules, a worker and a pop-up. During its crawl they heard nothing.
In an ordinary Chromium they heard 11 connections and packets. The page's GETs became URLs of the crawl, which the worker refused as private addresses. DNS was not watched here.

`lab run rendering` crawls sites whose links appear only after a script has fetched a file, beside busy loops, memory bombs and endless scrolling. It kills and freezes renderers and holders, and kills the leader.
Its audit was clean with seeds 1 to 4, and on two cores. With a program that does not commit the pages that await a render, it reported 66 losses.

The same workload without faults shows who pays for rendering. These are seeds 2, 3 and 4, with two renderers of two browsers.

| | no renderer | renderers | and hostile pages |
|---|---|---|---|
| sites without scripts: the slowest start, in ms | 28, 23, 33 | 17, 40, 19 | 19, 31, 19 |
| their worst stretch | 0.81, 0.79, 0.81 | 0.80, 0.79, 0.81 | 0.80, 0.79, 0.81 |
| sites whose scripts load nothing: the worst stretch | 0.88, 0.75, 0.91 | 0.88, 0.75, 0.91 | 0.88, **1.05, 0.99** |
| sites that scripts build: the median stretch | | 1.09, 0.98, 1.43 | **1.68, 1.20, 1.53** |

## The price
These are the CPU-seconds of a whole local cluster, browsers included, and in brackets the rounds in a browser.

| site | `off` | `auto` | `all` | `auto` of `all` |
|---|---|---|---|---|
| the blog, 30 articles, two runs | 0.5 | 4.8 (5), 3.4 (3) | 31.0, 30.0 (47) | 15%, 11% |
| the wiki, 30 articles, two runs | 1.2 | 21.1 (39), 15.0 (30) | 58.2 (109), 56.2 (110) | **36%**, 27% |
| the blog, 200 articles | 0.7 | 6.9 (9) | 200 (304) | 3% |
| the wiki, 200 articles | 4.6 | 25.4 (42) | 323 (620) | 8% |
| the generator; the reference | | 4.3 (5); 2.5 (2) | | |
| the manual; the application; the maps | | 26.2 (68); 26.0 (62); 20.3 (60) | | |

**`real-day` was not run at its full size with renderers.** A tenth of it ran for ten minutes, twice at the same time, with a script on every page of four crawls in five:

    lab run real-day --scale 0.1 --set warmup=3m --set duration=10m --set 'faults=[]' --set 'groups.*.site.kb=8' \
        --set cluster.renderers=1 --set cluster.browsers=8 --set groups.small.site.scripts=1    # also giant, steady, platform, slow-name and tiny

| | no renderer | one |
|---|---|---|
| start at the median; at p99, which is set by sites whose names fail | 22 ms; 10.80 s | 22 ms; 10.78 s |
| stretch at p99 of all crawls; of those without scripts | 1.03; 1.03 | 1.03; 1.03 |
| CPU-seconds: workers; coordinators; the renderer | 197; 281 | 204; 304; 1,292 |

So the renderer used 2.2 cores for each tenth of the day's arrivals, and **`real-day` needs about 22 cores of renderers**, such as six of four cores, if scripts load nothing.
That is two and a half times the CPU of the rest of the cluster. The real programs suggest more. At six new crawls a second, blogs would need 17 to 36 cores, and wikis 80 to 130.
A page that scripts build costs 0.8 CPU-seconds, so each 1% of crawls that are of such sites adds 10 cores.

**The wider search for links costs the standard page 3.3% more instructions to capture**, against a bound of 5%. That is 2.54 against 2.46 million by Valgrind's count, from 200 and 1,200 rounds of
`go test ./internal/web/capture -bench Page/standard`, here and before dfa5397†. In 200 timed runs of each, the best were equal, the lower quartiles 2.9% apart and the medians 4.4%.

## Links and embeds
A site of some sixty awkward cases was crawled against the sentences of [the manual](../../docs/links.md#links-and-embeds). These were missed, and are now found:
sitemaps that are served as HTML, or as text under another name; lazy images in other `data-` attributes or on a `div`; and manifests with a hash in their name.
MediaWiki's `Special:` traps were known only in queries, and made a fifth of the wiki's archive. A trap that alternates between two parameters got no warning.

These are still left out: sitemaps and podcasts' enclosures on hosts that are out of scope, sitemaps whose elements have a prefix, JSON Feed, and the imports that follow a regular expression with a quotation mark straight after `)`.
The last is rare, since all 546 scripts of over 20 KB in the sites' programs were read to their end.

† This is [lost](../README.md#lost-commits). 6dab2e5 is the first later commit that exists.
