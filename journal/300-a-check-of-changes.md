# 300. An independent check of changes

The check drove real processes through the API, the command line and the public pages. It found bugs 2690 to 2695, and that the header `Accept` was ignored. The machine was crowded, and each figure is from one run.

## A selector's tree
`within` parses archived pages inside a coordinator, and a page of 44 KB took 2.2 GB there ([2690](bugs/2690-a-selector-lets-a-page-exhaust-a-coordinator.md)).

| option | verdict |
|---|---|
| Parse in the process that reads PDFs | Not built. That process takes seconds to start, and has no limit on what Go code allocates. |
| Count the unclosed formatting elements first | Not built. An end tag in a comment fools the count. |
| Only a deadline | Not enough: the memory was gone within seconds. |
| **Rename the formatting elements for the parser, and give it one tag at a time** | Chosen. The tree then grows with the number of tags. An unclosed `<b>` no longer reaches into the next paragraph, which only a selector for `b` can notice. |

| a list with one such page | before | now |
|---|---|---|
| 400 unclosed `<b>` and 10,000 paragraphs | 7.9 s, 2.2 GB | under 0.1 s |
| 20,000 `<body>` tags | over 60 s | 2.0 s |
| a million `<br>` | 4.9 s | 0.2 s |

Sixteen clients then asked for lists and diffs of six such pages, half of them as the public. Another tenant's 100 starts had a median of 11 ms, as without that load, and the worst took 140 ms. The coordinator's memory peaked at 1.35 GB. Nothing bounds that memory over all tenants together.

## Pages that differ only in what is left out
5,000 pages of 3 KB each had a clock, and four had an edit. Each read of the store took 20 ms.

| watch | first list | the same again |
|---|---|---|
| `ignore` | 2.0 s, in one call | under 0.1 s |
| `within` | 11.7 s, in three calls | 0.1 s |

A call for JSON now works for five seconds, as one for a feed did. With two seconds the second row took six calls. It is no faster: both records of each page must be read and parsed. To mend that, the workers must store a hash of each page's part.

## What issue 70 must show
1. **Partly.** [216](216-words-in-tables.md) has the comparison with a plain scan. On 110,436 pages of Rust's manuals, indexing took 0.35 ms and 785 bytes for a page. Debian's manuals have longer texts, and miss both aims, with 0.58 ms and 3,055 bytes ([222](222-what-searching-costs.md)).
2. **Partly.** 222 has five queries on a million pages within the aims, but no p99. Thirty crawls of ten pages could be searched 0.45 s after their ends, and 0.48 s at worst. The WACZ misses its aim of 5 s for 621 MB: one of 306 MB took 8.4 s of CPU.
3. **It holds,** also if the first crawl was made and indexed by format 13. 53 pages differ, and four with the clock ignored.
4. **It held** in two runs, one before the mends and one after. Three coordinators and two workers met 63 faults: kills, pauses, cuts, a failing store, lost segments, and restarts of all coordinators. Meanwhile 380 random steps crawled, blocked, moved, withheld, deleted, and made the collection private.
   - None of 13,204 answers had a word that was hidden throughout its call. They were searches, lists, feeds, spreadsheets, diffs and public pages.
   - The 4,686 searches and lists that overlapped no change, and claimed to be complete, equalled the model's.
   - Each of 130 events had a count that the model had, and no crawl had two or lacked one.
   - The checker complained when a visible word was declared hidden. The load had no browser and no import.
