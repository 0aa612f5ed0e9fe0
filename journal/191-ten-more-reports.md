# 191. Ten more reports, and bounds for tiles

An independent check tried the work of files 177 to 179 from outside, and then rebuilt further public reports as small sites.

## The reports
Each site was crawled with the defaults, Chromium and no delay. We read excerpts of the reports, not whole threads. The sites and their scripts are our own imitations. We judged the WARC's records, and opened no replay tool.

| | report | our site | missing before | now |
|---|---|---|---|---|
| 1 | https://github.com/ArchiveTeam/ArchiveBot/issues/527 | The seed is a bucket's XML listing, in two parts | **3 of 3, in silence** | none |
| 2 | https://github.com/ArchiveTeam/wpull/issues/74 | A feed's enclosures and cover lie on another host, three without an ending | **1 of 4, in silence:** the cover | none |
| 3 | https://github.com/ArchiveTeam/wpull/issues/378 | The report is on M3U8. We added the plain playlists M3U, PLS and RAM, and one playlist on another host | **4 of 4, in silence** | none |
| 4 | https://github.com/rockdaboot/wget2/issues/390 | A folder's styles and downloads lie outside that folder | **2 of 5, in silence** | none |
| 5 | https://github.com/internetarchive/Zeno/pull/378, https://github.com/internetarchive/heritrix3/pull/692 | `data-src` and `data-srcset` on a `div`, `data-full-src`, and commas in a `srcset` | **3 of 9, in silence** | 1: a film in a `div`'s `data-src`, on a page with no script that could show it |
| 6 | https://github.com/internetarchive/Zeno/issues/160 | Only an EPUB links to a page | **the page, in silence** | the same. It is [bug 1995](bugs/1995-links-in-zipped-documents.md) |
| 7 | https://github.com/webrecorder/pywb/issues/857 | SVG's `use`, by `href` and `xlink:href` | none of 3 | none |
| 8 | https://github.com/webrecorder/pywb/issues/862 | A sitemap with an XSL sheet | 1 of 3, in silence: a logo that the sheet writes out | the same, since lists are not rendered |
| 9 | https://github.com/webrecorder/browsertrix/issues/3363 | A live blog in another site's frame, with a Danish button for older posts | none of 6 | none |
| 10 | https://github.com/webrecorder/browsertrix-crawler/issues/789 | A PDF's URL answers 404 with an empty body | none: the 404 is recorded | none |

Three more come from tools that fetch pages for other ends than an archive.

| | report | our site | missing before | now |
|---|---|---|---|---|
| 11 | https://github.com/lovasoa/dezoomify-rs/issues/146 | A tour of krpano with two scenes | **6 of 12, in silence:** the second scene | none |
| 12 | https://github.com/firecrawl/firecrawl/pull/4521 | 30 PDFs behind the site's own `viewer.html?file=`, and two documents behind other sites' viewers | **2 of 32.** The only warning was a needless `same_answer` for the 30 viewers | none. That warning stays |
| 13 | https://github.com/MuckRock/documentcloud-scraper-addon/issues/3 | Links to a drive's previews | **the file, in silence** | the file, with `linked_file_is_page`. A link such as `/open?id=1` has no sign, and is only in `left_out` |

The placeholders of krpano's tiles were not tried against its viewer.

## Tiles and limits
One `info.json` took a crawl to 9.1 MB under a `max_bytes` of 200,000. Now that crawl ends at 201,103 bytes.

| option | result |
|---|---|
| Make tiles links | Not built. They would keep the delay between pages, and a crawl of one page would get none |
| Record each stopped tile as a failure | Not built. The records of 2,900 tiles would pass that limit again |
| Count tiles when they are asked for | Not built. One page can name thousands of descriptors, whose tiles would fill the frontier first |
| **Count them as they enter the frontier, and drop queued tiles at a limit** | Chosen |

The bound for a crawl follows `max_linked_files`, so it grows with the seeds and needs no setting of its own.

The first version did not end within a minute when a real OpenSeadragon ran into the limit. A dropped tile leaves no record, so the page missed the same tiles in round after round. The holder now ends such a page once nothing is left to fetch. A tile that the page's first view needs can be among the dropped ones, and the crawl then also warns `render_incomplete`.

## Redirects to a bucket
Counting them under the default limit would cut a repository of 20,000 files in half, where format 11 saved them all. So they count only against a limit that the user has set.

## Links without a sign
A warning for each such link would be given for nearly every site, since nearly every site links to others. A warning where a host has served other files would be given for `/about` beside `/report.pdf`. Neither was built. A path that ends in a UUID or a digest now counts as a sign. That costs a request and a `linked_file_is_page` for a page that is named so, such as a commit.

## What held
- `exclude`, the scope `page`, `max_depth`, `max_pages`, `max_bytes`, the limits for hosts, robots.txt, `delay_ms` and refused addresses all held for linked files.
- The default of `max_linked_files` was 10,000 for 1 and 100 seeds, 10,100 for 101 and 30,000 for 300.
- No cookie, header or password reached another domain, by a link or a redirect. A subdomain got the cookie that it shares with the seed's host, as documented.
- Links that held for 12 s were fetched in time in the spellings of S3, Google, Azure and Akamai, also from a bucket that two crawls shared, and behind a site's redirect. Links with only `exp` or `expires` and no ending were not taken for files, so a stated expiry is now a sign.
- A running crawl and a schedule of 76ead242 asked for no outside file after a real upgrade, and warned.

## The cost of a dense page
`BenchmarkPage/dense` was suspected of being 30% slower. Valgrind's cachegrind counts 58.6 million instructions for a page at 76ead242, and 61.8 million before this work, which is 5% more. That is the difference between runs of 30 and of 10 pages. Whole runs of 91 pages take 6.32 and, with this work, 6.56 billion. The rise is spread over a dozen checks of each link, so nothing was changed.

## Tests that were replaced
None, here or in files 177 to 179.
