# Two compression levels, chosen by a record's size

Records under 64 KiB have since got [an encoder of our own](a-deflate-for-short-records.md). Level 5 remains for the rest.

Compression is the largest cost of a page: 60% of a profile of `capture.Page` on the standard page
(digests 17%, links 17%). An archive may be at most 15% larger than gzip's default level makes it.
So: the cheapest level that stays within that.

## One level for everything
Excess of whole request and response records over the standard library's level 6, for each level of
klauspost/compress. The manual is Debian's python3.11-doc.

| level | standard page | manual, pages of 15-60 KB | whole manual |
|---|---|---|---|
| 1 | 7.2% | 17.5% | 22.8% |
| 2 | 6.4% | 14.1% | 18.8% |
| 3 | 4.0% | 12.2% | 16.8% |
| 4 | 5.2% | 8.9% | 13.2% |
| 5 | 2.5% | 3.8% | 5.9% |

The spike (`git show 4718f21:spikes/peers/RESULTS.md`) suggested level 3, and the first version
(8922d76) used it. That was wrong: the spike had left out the large pages, where most of the bytes are.
The standard page alone would have misled us further, into level 1.

The loss grows with length. The manual's files by size, with nanoseconds per byte (best of five; a
throwaway program that compressed each file by itself):

| size | level 1 | level 2 | level 3 | level 4 | level 5 |
|---|---|---|---|---|---|
| 8-32 KiB | 15.7%, 3.5 | 13.4%, 3.8 | 11.1%, 4.1 | 7.7%, 5.0 | 3.3%, 6.4 |
| 32-64 KiB | 20.5%, 3.4 | 17.3%, 3.7 | 15.4%, 4.0 | 11.6%, 4.7 | 5.0%, 5.6 |
| 64-128 KiB | 23.2%, 3.4 | 19.5%, 3.6 | 17.6%, 3.9 | 13.5%, 4.5 | 6.1%, 5.5 |
| larger | 26.6%, 3.1 | 22.1%, 3.3 | 20.1%, 3.9 | 15.9%, 4.0 | 7.1%, 5.0 |

## Chosen: level 3 up to 48 KiB, level 5 above
Level 2 below 32 KiB would save 9 us on a standard page, and leave next to no margin on real text.

| pages | excess | us for records, digests and links |
|---|---|---|
| standard | 4.0% | 252-285 |
| 2 KB | 1.7% | 43-46 |
| 5,000 links | 3.4% | 5,200-5,500 |
| manual, 15-60 KB | 9.7% | 373-405 |
| whole manual | 7.4% | 968-986 |

Times are three runs on one core of a busy shared machine. Repeat with
`go test ./internal/capture -run '^$' -bench Page -cpu 1`; for the first table, set both levels in
`internal/warc/writer.go` alike. A test holds a sample of each set to the 15%. It is no guarantee for
every site: text that is unusually repetitive can lose more.

## Not taken: leaving the request record uncompressed
We expected resetting a compressor for 600 bytes to be costly. At these levels a reset clears no
table, and the whole record is 4% of the profile. Storing it saved about 5 us on 2 KB pages, nothing
that could be told from noise on standard ones, and raised the excess on 2 KB pages from 1.7% to 14.4%.

The `warcinfo` record is stored, for another reason: its length fixes every later offset, so it must
not depend on a library's version.
