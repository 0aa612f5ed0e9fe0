# 281. Changes are worked out when they are asked for

## The problem
A newsroom wants to know which pages have changed. Digests do not tell: of 200 pages with four real changes, 102 differed in bytes and 53 in text. And a list of changes must hide at once whatever replay hides.

## Options
Only the last was built.

| design | why not |
|---|---|
| The indexing job compares each text with the URL's last, and stores a row. This was the plan | A change belongs to two captures. If Tuesday's is blocked, deleted or withheld, two rows are wrong and a third is missing, and the public needs other rows than the owner. Crawls are indexed newest first, so "the last" is often not known yet. And a new line to ignore would mean indexing all again. |
| Hash the text under the watch's settings when it is indexed | The same for new settings. A user who clicks "Ignore this line" wants the list to shrink now. |
| **Put each page's history together from the segments, at each call** | Chosen. It needs no new job and no stored state, and uses the search's `Viewer`. |

## The design
- A segment gains one kind of row: a hash of each version's URL, sorted, 12 bytes each. With the cards, that gives the histories of all pages without reading a URL. For a segment of format 13 the hashes are worked out from its versions.
- A capture is a *suspect* if its version is not that of the capture before. Only suspects are read, newest first, until the answer is full or two seconds have passed.
- `within` needs the page's markup, so the coordinator reads the two records and parses them, on one core for each call, at the tenant's cost. It does not use the process apart in which workers read pages that have killed them.
- Each version now says how much of its text scripts have added. Those lines are compared only with the last capture that has any. Simply leaving them out when one side has none would miss a change across a run that was not rendered.
- The collection's first crawl adds nothing. Otherwise the four changes would lie among 200 `added`.
- A selector that matches nothing leaves the page whole. Else a site's new design would silence its watch for ever.

## The event
The transaction that ends a crawl leaves an *uncounted* event, if a webhook asks for `page.changed`. Once the crawl is indexed, the leader counts the list, and one transaction replaces that key with the real event. So there is one event whichever nodes fail.

A worker would be the better place to count, but only coordinators know the blocks. A tenant's counting gets a quarter of a core. A webhook without `events` does not get the event, since a program from before would take its `state` for a second finish.

## What it costs
`FAIRSHARE_CHANGES_PAGES=1000000 go test ./internal/faulttest -run CostsOfChanges -v` imports a million tiny pages twice, with 1,000 changes. Each read of the index takes 20 ms. The figures are CPU time on four cores of a crowded machine, from one run of each build, with two warm calls.

| call | every history is put together | cards are sifted first | waiting for the store, cold |
|---|---|---|---|
| the newest 100 changes, cold | 1,527 ms | 560 ms | 740 ms |
| the same, warm | 950 and 1,149 ms | 309 and 324 ms | |
| nothing since that time, warm | 1,243 and 1,271 ms | 33 and 40 ms | 200 ms |
| one site, warm | 43 and 47 ms | 21 and 28 ms | 480 ms |

The second build also reads more suspects at once, and remembers those that it has cleared. The first row waited 1,280 ms for the store before that.

Noise is what costs. With 20,000 pages that differ only in an ignored line, and lie far apart, the first three calls each used their two seconds and listed nothing. The coordinator remembers a hash of each history that turned out to be no change, so repeated calls get further, up to 300,000 captures. A million noisy pages need a job on the workers that stores such verdicts.

## Wrong guesses
- One pass over two million cards was to take 100 ms. It took a second. Pages are in the order of their hashes and cards in that of their URLs, so we believe that most of it was misses of the CPU's cache. A pass over the cards in order now rules most pages out.
- go-udiff stops after about a hundred differences. In a front page with 600 new teasers it set a line that had stayed beside the wrong one. Lines and words that only one side has are now set aside first, and what is left over is compared again, up to twenty times.
- The first cache held a hash of each capture's text. It still left two rows to read for each side, so it could not let a call pass over what earlier calls had cleared.
