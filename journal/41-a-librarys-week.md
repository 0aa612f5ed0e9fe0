# 41. Seeing an archive, and shipping the program

## The problem
We tried the system as a new user would. It made a WARC, but gave no way to look at it. It counted links out of scope without saying where they led.
It could only be built from source, and the renderer's systemd unit had never been run.

## Replay is another program, in another origin
Archived pages run strangers' scripts, and the dashboard's origin holds a token. ReplayWeb.page is also under the AGPL. So we link to a copy of it, and ship none.
It runs in the browser and reads by `Range`, so a coordinator only serves bytes, as it did already.

A download link was not enough, for three reasons that we found by reading the viewer's code and by retrying a crawl:

| a link to the WACZ | a link to `replay.json`, which we chose |
|---|---|
| It expires after 15 minutes, and the viewer reads each page only when its user gets there | It lasts 12 hours. Downloads keep their 15 minutes |
| Its path has no extension, so the viewer begins to download all of it to guess the format, and calls the collection "wacz" | The list has an extension and a title |
| A retry's WACZ may be one picture, without the page that shows it | The list names the retry's WACZ, and those of the crawls that it retries |

The links in the list expire with the list's own, so nobody can prolong them. They name one version, so a running crawl does not move under the viewer.
We did not keep links short and renew them: the viewer has no token to do that with, and must not get one.

We pressed *View* in Chromium, with ReplayWeb.page 2.5.3 on loopback, and looked for each page's text. The machine was busy, so the times are rough.

| | pages that replay | the first appears after |
|---|---|---|
| the seven real programs of `scripts/sites.sh` | 91 of 91 | 2.1 to 4.6 s |
| the same, crawled again with deduplication | 91 of 91 | 1.5 to 3.1 s |
| a crawl of 300,000 pages | the 3 that we tried | 12.9 s |

`FAIRSHARE_REQUIRE_TOOLS=1 go test ./internal/coordinator/dashboard -run Tutorial` repeats this on the tutorial's site. We have not tried the public copy, which we could not reach.

**A wrong guess:** that a retry's good copy would replace the broken one in replay. It fills holes, but the viewer stays in the current page's WACZ for as long as that has the URL.
A saved 503, a 500 and a truncated page all came up broken by their links, and whole by *Find a URL*. The cure is to leave them out of the older WACZ's index, which
would make one crawl's export depend on a later one. We have not built that, and the retry's page says so.

## Hosts out of scope
| option | why not |
|---|---|
| parse saved pages again when someone asks | it puts a parser of hostile pages into the coordinators, and sees only a sample |
| put the hosts into each record's index entry | every page pays in bytes, for ever |
| **a list of 16 in the crawl's position** | chosen. Every commit rewrites it in the ledger: about 30 bytes a host, and 1.6 KB at worst |

The list is kept by Space-Saving, so it has a fixed length and its counts are lower bounds. Misra and Gries's simpler rule can empty a list, which would look like a crawl that left nothing out.
`BenchmarkPage` in `web/capture` showed no cost beyond its noise (the standard page: 295 to 338 µs before, 292 to 305 after). We have not measured the ledger under load with full lists.
A crawl with seed lists decides its scope later, in the frontier, and reports no hosts from there.

## What a librarian stumbled on
We followed the tutorial as a tenant, and looked at every page.

- A retry had the name of its crawl, and no warnings. It looked like the mended archive, so one would delete the other and lose nearly everything. It now says what it is.
- *Retry* was offered when nothing had gone wrong, and the warning said "crawl them again". It now stands under the warnings, whose advice names it.
- *Find a URL* listed an unchanged page twice, as the revisit and as its original.

## Releases
GoReleaser builds the archives and the package from one short file. The package enables and restarts nothing, since a node needs its secrets first, and a cluster is upgraded in a certain order.
We expected the renderer's unit to fail, as `DynamicUser` restricts much and the renderer makes namespaces. It worked unchanged. [The report](../lab/reports/release.md) says what was tried, and what could not be.
