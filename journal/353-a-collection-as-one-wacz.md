# 353. A collection as one WACZ

## The problem
A curator could download only one crawl at a time. A site that a watch has saved for a year is 365 downloads, and `--originals` repeats the same style sheet in each.

## The package
| option | why not |
|---|---|
| each crawl's WARC as a member of the ZIP | It copies at full speed, but would have blocked captures and other sites. |
| a second writer, with `archive/zip` and a spool on disk | The coordinator's disk is the ledger's. A broken download could not resume. |
| a crawl with no records of its own, which has borrowed every capture (chosen) | |

A crawl's WACZ already places borrowed records behind its own, in the order of the index by URL, and works out their offsets in one pass. A collection's index has the same order. So the ZIP, the blocks of the index, the viewer's aliases, ranges and streaming are the crawl's code, and memory is that of one chunk and one URL's captures.

The price is one read from the store for each record, and a second pass for the WARC's SHA-256. Requests are left out, as they are for originals.

The tag is a digest of the chosen rows, and not of the collection's state. Otherwise any watch in the collection would end every resumable download within the hour.

## What a site's pages need
An index names only the first page that led to an embed. Two sites in one crawl that share a style sheet show the trouble.

| option | result |
|---|---|
| the embeds whose first page is of the site | The second site replays bare. |
| all embeds of each crawl that has a chosen page | Nothing is missing, but one site of a crawl with 200 seeds gets the pictures of all 200. |
| read the chosen pages, and look their embeds up | It misses what scripts load. |
| the first and the third together | It misses what only a script loads, if another site's page loaded it first. That was thought to be a picture at most, but can be a whole widget ([3052](bugs/3052-site-download-lacks-shared-files.md)). |
| those two, and what other pages have loaded from other hosts without naming it in their text (chosen) | A site with scripts also gets what only other sites' scripts need. The plan reads each page of the crawl that was the first to embed a file of another host. For one of 20 sites, in a crawl of 8,000 such pages on crowded cores, a download took 2.6 to 4.1 s instead of 0.5 to 0.7 s. |

The further captures are kept as 8 bytes each, and are found again by a scan of their hosts. A download without `site`, `from` and `to` reads no page for this.

## Blocks and withheld crawls
The route uses the very test of a signed-in user's search. That user can download any of those crawls whole, so a block that is made during a download does not cut it.
