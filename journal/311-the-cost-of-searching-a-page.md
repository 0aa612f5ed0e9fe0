# 311. The cost of searching a page

A fetched URL takes about 3.5 times the floor's CPU, and the aims are 2.0 at full speed and 2.3 when polite. The search for links and the sketch were its largest part, with 22% of the profile of `lab/cost/compare fast`.
That search now takes a sixth less on the benchmark's pages, and three tenths less on the lab's. **This is 2 to 4% of a whole crawl, and the aims are still missed.** A search that cost nothing would leave about 3 times the floor.

The plan was to scan each page once, for links, text and sketch together. But links and sketch already share one scan, and a crawl makes no text. So only small steps were left.

## Each change
The figures are microseconds of the thread's CPU for `capture.Search`, as the mean of each page's best time. The six builds shared one core of a crowded machine, three times.
"Corpus" is a third of the pages, sheets and scripts of `lab/cost`, with rendering allowed. "Lab" is the standard page of `lab/web`. Each row includes those above it.

| change | corpus | lab |
|---|---|---|
| a49710db | 823, 516, 566 | 78.4, 77.4, 77.3 |
| a link is asked more cheaply whether it is a file, a vote or an action | 799, 503, 552 | 71.7, 70.8, 70.6 |
| words in scripts are sought by their rarest bytes | 780, 487, 531 | 75.0, 73.4, 72.9 |
| short texts and values end without a call, tags are not cleared, and ids in data attributes skip the tests for media | 741, 466, 515 | 58.8, 57.7, 57.3 |
| plain text is passed over eight bytes at a time, and a script's literals end when their list is full (timed together) | 664, 422, 488 | 54.2, 53.2, 53.2 |
| small lists are kept for the next page | 661, 416, 474 | 55.3, 54.3, 53.9 |

Allocations for a page fell from 102 to 82, and from 19 to 16. The last step saves no time that could be measured. The second makes the lab's page 3% slower, and we did not find out why.

As timed, the last step also let `Links.Each` return early if it had no links. That was taken out again, because the frontier then allocated for each page, which `TestSeenLinksAllocateNothing` forbids.

## Whole crawls
These compare a49710db with the same code and all but the last step, in turn, on four cores. Both ran under `perf`.

    lab/cost/compare --bin PROGRAM --scale 0.5 --perf FILE fast
    lab run bench --binary PROGRAM --scale 0.3 --set duration=20s --set warmup=5s

| | before | after |
|---|---|---|
| `fast`, µs for a URL | 2,607, 2,434, 2,636 | 2,603, 2,450, 2,175 |
| times the floor, of 702, 668 and 639 µs | 3.7, 3.6, 4.1 | 3.7, 3.7, 3.4 |
| the search's part of that profile, % | 20.0, 22.9, 21.9 | 19.8, 19.4, 19.3 |
| `bench`, pages per CPU-second | 473, 491, 442 | 448, 492, 504 |
| the search's part of its workers' profile, % | 15.5, 14.5, 12.7 | 10.2, 10.7, 11.0 |
| `CallsItFile` and `filesLast`, which [entry 250](250-format-13-timed.md) blames, % | 1.35, 1.18, 0.96 | 0.37, 0.41, 0.43 |

The totals differ by less than their noise, so only the profiles show a gain. A compiler also ran on those cores during the first pair of `bench`. `polite` was not run.

## The results are the same
Old and new code were given the corpus's 1,500 texts, and 200,000 seeded mixtures of its pieces with odd markup. The links and their order, labels, details, skips, summaries, sketches and texts were all equal.

That comparison missed a mistake at first. A tag that is not cleared kept `isMedia` after `<x:img>`, and the mixtures had no such prefix. Reading the code found it. `TestATagInheritsNothingFromTheOneBefore` now guards it.

## Seen, and not tried
- The lexer of JavaScript takes 1% of `fast`. It reads a seventh of all script, mostly because of a string such as `"export"`. A stricter test must allow for comments between tokens, and for `location.open`.
- `Sketcher.Text` takes 3.5%. Its hashes are stored, so it cannot use a quicker one.
- A response's type is worked out several times, for 0.4%.
- The measure's `Judge` and the frontier take about 2% and 1% of `fast`, spread thinly.
- Deflating, inflating and the two SHA-1s together cost about as much as the search, and so do the coordinators.
