# 222. What indexing and searching cost

    FAIRSHARE_SEARCH_PAGES=FOLDER FAIRSHARE_SEARCH_COPIES=12 go test ./internal/faulttest -run CostsOfSearch -v -timeout 1h

The folder had 86,634 pages of Debian's manuals, with 23 KB of HTML and 5.2 KB of text a page. The test imports them into a simulated cluster. Each read of the index takes 20 ms of simulated time, and the CPU is real. The machine was crowded, and the million pages were run only once. The twelve copies share their words, which makes their index smaller than that of a million different pages.

## Indexing
| | CPU for a page, with merging | bytes for a page, with its text |
|---|---|---|
| the aim | 0.5 ms | 2,500 |
| with the old tokenizer | 0.95 ms | 3,056 |
| with the link scanner, two runs | 0.57 and 0.59 ms | 3,055 |
| twelve copies, on twelve workers at idle priority | 0.90 ms | 2,352 |

Both aims are missed for one copy. Of the CPU, finding the text takes a third, the words a fifth, compressing a sixth, and inflating a twelfth. Without the words, the index had 1,451 bytes for a page.

## Searching 1,039,608 pages
A cold search runs on a coordinator that has just started. Its time is the wait for the store plus the real time.

| query | hits | cold | warm | cold, with a block on one of twelve hosts |
|---|---|---|---|---|
| `fibonacci` | 312 | 0.35 s | 2 ms | 0.48 s |
| `kernel` | 54,396 | 0.36 s | 10 ms | 0.49 s |
| `the` | 657,648 | 0.53 s | 155 ms | 0.80 s |
| `"of the"` | 374,184 | 0.67 s | 84 ms | 0.95 s |
| `conf*` | 126,288 | 0.37 s | 28 ms | 0.64 s |

At first a search read the captures of every hit whose URL a block names. A block without dates hides all of them, so those hits are now passed over. On one copy, that and four times as many reads at once took `the` from 2.8 s to 0.66 s cold, and from 253 to 12 ms warm.

## A WACZ with text, of 414 MB
| texts from | real time |
|---|---|
| the records, with the old tokenizer | 93 s |
| the records, with the link scanner | 63 and 68 s |
| the search index | 6.5 s, and 9.8 s in the run of twelve copies |

The aim was 5 s for 621 MB. A WACZ makes its list of pages twice: once for its length and digest, and once to send it. Both passes take turns on one core. So a crawl in no collection is still slow, and the next gain is to make the list once. The 93 and 68 s include a few seconds in which the test itself grew a buffer for the download.

The texts lie in the order of their URLs, and a download wants them in the order of the archive. So each page still costs a read of the store, sixteen at a time, as its record did. These figures are for a store without delay.
