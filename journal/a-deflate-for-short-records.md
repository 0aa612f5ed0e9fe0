# A deflate of our own, for records under 64 KiB

## The problem
In a profile of whole workers (`perf record -g` around `lab run cost`), compression was about 34% of
the CPU, three times anything else. The library's faster levels were already ruled out: on real HTML
they lose more than the 15% that we allow ([the levels](warc-compression-levels.md)).

A library must handle a stream of any length. Nearly all our records are whole and short. For those,
one block is enough, a position is a `uint16` that needs no bounds check, and two hash tables take 32 KiB.

## Measured
Excess over gzip's default, and microseconds for one response (best of 25 rounds on a busy machine, in a
throwaway test). The levels are those of klauspost/compress; the manual is Debian's python3.11-doc.

| pages | ours | level 1 | level 3 | level 5 |
|---|---|---|---|---|
| standard | 3.0%, 94 | 7.5%, 110 | 4.2%, 128 | 2.7%, 187 |
| 2 KB | 1.8%, 17 | 5.3%, 12 | 1.4%, 14 | 0.2%, 18 |
| manual, 8-32 KB | 11.0%, 68 | 15.7%, 74 | 11.1%, 86 | 3.3%, 122 |
| manual, 32-48 KB | 13.3%, 114 | 19.0%, 132 | 13.9%, 161 | 4.6%, 221 |
| manual, 48-64 KB | 14.2%, 156 | 21.0%, 179 | 15.9%, 214 | 5.2%, 294 |

So it is a little faster than level 1, and a little tighter than level 3. On 2 KB pages it is slower.
Longer records still go to level 5.

For a whole cluster, `lab run cost` went from 1,962 to 2,330 pages per CPU-second, in one run each on a
VM, with a first draft of the encoder. Runs differ by more than a tenth, and the table predicts only 8%.

## What it costs
- About 500 lines that can ruin an archive. Tests read every member back with Go's reader and with
  `gzip` itself, on texts made to be awkward, and there is a fuzz target. The lab checks each
  page's bytes with a third reader. To undo it, send all records down the other branch of `warc.Writer.Stream`.
- Most of the margin. Whole archives, request records included, are larger than gzip's default by:

| | standard | 2 KB | manual, 15-60 KB | whole manual |
|---|---|---|---|---|
| before | 4.0% | 1.7% | 9.7% | 7.4% |
| now | 3.9% | 6.1% | 12.4% | 8.4% |

Repeat with `go test ./internal/capture -run '^$' -bench Page -cpu 1`. Part of the rise is the request
record's: it now gets deflate's fixed codes, since fitting codes took longer than all else about it.

## Tried, and not kept
| | result |
|---|---|
| One hash table | 16.5% and 17.1% on the manual's two larger bands: too much |
| Tables twice as large | 0.3 points smaller |
| A second search from the end of each match | 0.5 to 0.7 points smaller |
| Choosing between candidates, and measuring a match, without branches | Slower: 75 us against 68 on the smallest band |

We expected to halve the time, and got a quarter off.
