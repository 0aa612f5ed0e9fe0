# 216. Words in the index's tables

**The problem.** Nobody could find a word in an archive. Search had to need no further server, and to read from a bucket.

## The options
A prototype indexed 113,936 pages of manuals with each engine.

| | CPU for a page | bytes for a page | CPU for `the` |
|---|---|---|---|
| `index`'s tables | 0.2 ms | 864 | 10 ms |
| SQLite's FTS5 | 0.2 ms | 1,277 | 340 ms |
| bleve | 1.1 ms | 5,871 | 13 ms |

We chose the tables. They have checksums, ranged reads and a cache already.

## Decisions
- **A posting has BM25's weight, and not a count.** The usual length of a page is fixed at 600 words. So there is no table of lengths to read, and a hidden page changes no other page's weight. A word's rarity is counted among the pages that the reader is shown. A phrase has the least weight of its words, which is only an estimate.
- **No error depends on the index.** "This prefix has too many words" would tell of hidden pages. A prefix takes a byte for each page, however many words it has. Only a search's time depends on hidden pages.
- **Rows of places stand alone,** with their own gaps between pages. A phrase skips to its candidates, and reads stripes of them side by side. The repeated gaps are one reason why the words take more room than the prototype's, which also had other pages.
- **Punctuation always ends a word.** Unicode's rules for words keep `l'élection` and `os.path` whole, so `election` and `path` would miss them. The library for those rules only says where a character of Thai or Japanese ends.
- **One character is one word** in scripts without spaces. That needs no dictionary. The price is that 京都 also finds 東京都.

## Figures
`BenchmarkRealPages` in `internal/search/words` ran twice on 100,000 pages of Debian's and Rust's manuals, on three cores of a busy machine. The first run was stopped before its timed queries.

| for a page | first run | second run, with smaller entries |
|---|---|---|
| extracting, indexing, one merge | 0.19 + 0.16 + 0.04 ms | 0.15 + 0.14 + 0.03 ms |
| text and words | 1,166 + 1,410 bytes | 1,166 + 1,308 bytes |

The first run missed the aim of 2.5 KB. So a weight now has six bits, and shares a varint with its gap, as a short length does. That saved 102 bytes. The difference in CPU is noise.

In both runs, 300 random queries had the same 4,187,763 hits as a plain scan. The scan shares the code that breaks words.

With ten copies of the pages in one table, and 20 ms for a read:

| | cold | repeated |
|---|---|---|
| median | 160 ms | 4 ms |
| p99 | 469 ms | 46 ms |
| `"of the"` | 474 ms | 13 ms |
| `co*` | 583 ms | 19 ms |

A repeated query finds its lists, and its phrases, in the cache. These figures leave out reading the archive, the rows of versions and captures, and snippets. Ten copies also have fewer different words than a million real pages would.
