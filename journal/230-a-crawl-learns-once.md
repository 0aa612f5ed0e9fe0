# A crawl learns once

## The problem
Every page of a Next.js site pressed all its links again, and each press made the router draw another page. That was 85% of a render. A browser's window remembered routed links, but a page that used half its CPU lost its window, and so the memory.
Each page also prefetched its links under a hash of its own: 996 requests after 48 articles. And a press whose prefetch had failed made the router go to `index.txt`, which the crawl followed as a page, with a second's delay.

## The design
The holder keeps a `lessons.Book` for each crawl: at most 4,000 hashes with short values. A load's first job carries them, and its last reply adds to them. They are never committed, since a lost lesson costs only a click or a request.

| lesson | what it spares |
|---|---|
| A router has taken this link, with these attributes | pressing the link |
| This route was first prefetched under this hash | further prefetches. The page gets the first one's answer, so its router works |
| This menu's button has found nothing on three pages, and never anything | pressing the button |

Pages that run at once may each think that they are the first to prefetch a route. The holder drops the later one's request.

| option | why it lost |
|---|---|
| Lessons in the renderer (the prototype) | Each renderer learns anew, and all tenants share one cache |
| Skip any button that was dull on three pages (-12 to -37% CPU in the prototype) | "Show comments" is dull on pages without comments. It also lost a module of MediaWiki. So only a button in a `nav`, outside the article, that stands before links is spared |
| Leave a family of buttons after four that found nothing (21 to 15 CPU-s on the lab's blog) | The fifth part of an accordion may be the one that loads |
| Fail a later prefetch | The router then leaves the page at a press, and the data for the link is never found |
| Send lessons with every job of a call | A list has up to 10,000 jobs. So a page does not profit from pages that run beside it |

**Replay.** We had assumed that our replay would find a prefetch under another hash, as pywb does. It did not. It now does, unless the crawl got different answers for different hashes, as a site that Next.js serves live may give. The router then loads the link's page. `TestANextSitesRouterWorksInReplayAlthoughItsDataWasFetchedOnce` presses a link in a real browser.

## Figures
`lab/cost/render` repeats them.
The machine had a load of 80 to 100, and the old version ran the two long crawls only once. One load for each page and the sample of advertising have their parts in these gains. The lessons were not timed by themselves, apart from the prototype's: 108 to 17 CPU-seconds for the links alone.

| with advertising | 76ead242 | 61516616 | aim |
|---|---|---|---|
| CPU-seconds for 35 pages of Next.js | 412 | **44 and 46** | a twelfth |
| their wait, against 38 s without rendering | 152 s | **39 and 40 s** | 1.25 times |
| CPU-seconds for a page of WordPress, of 136 | 1.39 | **0.12 and 0.13** | 0.15 |
| the wait for one article | 4.4 to 6.9 s | **3.3 to 3.9 s** | 3 s |

An earlier run, without the rule of [232](232-what-a-page-gives-its-scripts.md), took 37 CPU-seconds, and one under a profiler 50. The coordinator's unchanged work varied as much, from 1.8 to 3.2. So the gain is nine to eleven times, and the aim is missed.
Apart from advertising and hashes, the new archive of Next.js lacks only the 35 copies of `index.txt` that were taken for pages.

What is left: every page of Next.js is still rendered, for its comments. The renderer's own process takes a fifth, much of that in looking whether the browser is idle. Of an article's 3.4 s, 2.4 pass in polite requests, each of which leads to the next.
