# 241. The text that scripts built is a record that is no capture

## The problem
All 31 pages of the lab's single-page application had no text, so no search found them. Only the browser knows their words. The search index must be able to be made again from the archives, and running the scripts again costs too much, so the archive must have those words.

## What is stored
The first two options were not tried, and their reasons are as we recall those tools. With the third, cdxj-indexer, pywb and jwarc each list just the 28 captures of a crawl that has 13 such records.

| record | why not |
|---|---|
| `conversion`, with the page's URL | pywb's indexer lists it as a capture of that URL. |
| `resource`, under `urn:text:URL` | Indexers list it, so our CDXJ would differ from theirs, or have lines that are no pages. |
| **`metadata`, of the type `application/warc-fields`** | Chosen. Failures are stored so already, and the tools pass over them. |

The record has only the lines that the page's source lacks. So a page that a script merely takes over stores nothing, and no word of a source can be lost to a script that clears the page. A page that is loaded again gets another record, and the last one counts.

The text is that of the page's own document once it has loaded, and of later states at the same address. What clicks reveal is mostly left out: a click may lead a router to another page, whose words a block must be able to hide.

## How readers pass over it
About thirty places read a crawl's entries. Teaching each a new kind would have failed with the next reader. Instead `archive.View` leaves those rows out for everybody, and only `View.Built` and thinning ask for them. The row by URL has a key behind all URLs, made of the page's offset. So a job finds all texts of its portion with one scan, and no lookup meets one.

All 13 pages of the lab's application, as it is built today, now have their own text, and the same text in three runs.

## Blocks on a script's data
At first a block on only the data left its words searchable ([2314](bugs/2314-blocked-data-stays-searchable.md)). Now the record lists its *sources*: the URLs that the page loaded, but for pictures, media, fonts and styles. A segment has them in rows of their own, which a search reads once for each list of blocks, and never if there is no block. What that costs in a large segment has not been measured.

The copies of a version unite their sources. Making the sources a part of the version's hash would have given one text a new hit for each URL with a time in it. Hiding all such texts while any block exists would have been simpler, but one block would empty the search of every application.

## What it does not do
- Nobody knows which response gave which line. So a block on a script that all pages load hides all pages with such text from searches.
- An import of such a WARC passes over the records, since their offsets name another archive.
- `keep_days` compares sources, so it can take a page whose built text no later run has. Keeping such a page would keep all embeds of its run.
- Under `render: auto`, a page that is passed over has no such text. So two runs can differ in a page's text only because one of them ran it.
- Crawls from before format 13 have none.
