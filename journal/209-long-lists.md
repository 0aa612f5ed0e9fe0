# Lists of thousands of batches

## The problem
With [one load for each page](208-one-load-for-each-page.md), a list still met the bounds of an ordinary page: 100 queries of one path, 1,000 screens, 400 clicks, 2,000 URLs and 10 s of CPU. Raising those for all pages would give every poller and every calendar hours of fetching.

## The design
A *batch* is a request like an earlier one, after which the page shows something new. Each batch adds a little to each bound, and a page has at most 10,000. A poller or a calendar that shows only other digits earns nothing, and ends after 100 queries as before. A page is not asked what it shows until it has repeated 16 requests, so ordinary pages pay nothing.

A batch gives back only the CPU that the page has used since the last, and at most a second. So a page cannot save up for one long computation without giving up its turn.

A list tells the holder of its new links as it goes, at the latest after 100 batches. Otherwise a crawl with `max_pages` would spend all of its limit on batches, and a browser that is killed for its memory would lose every link. Those reports also give up the turn while a list is replayed from the archive.

## Linear time
Each screen and each click used to look at every element. Once a page is a long list, our scripts look only at what was added, and at the boxes and buttons that they know. They look at all elements once in as many steps as there are hundreds of elements. Only the added parts are searched for links. Chromium's own layout still grows with the list.

`BenchmarkLists` in `internal/renderer/browser` has batches of 30 links. One run each, on a crowded machine:

| CPU for a batch | 200 batches | 1,000 |
|---|---|---|
| scrolling | 42 ms | 57 ms |
| a button | 81 ms | 112 ms |

## What failed
- Batches were first counted only while the page's clock was advanced. A page that asks for its next batch at once runs while we wait for it to be idle, and was cut off at 100.
- The first look at a page counted as growth, since all was new to us. An endless page without content got 67 further queries.
