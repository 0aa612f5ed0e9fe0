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
