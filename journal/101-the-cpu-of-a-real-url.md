# 101. The CPU of a real URL

After [entry 89](89-no-work-twice.md) a cluster still took about four times the CPU of the floor, a minimal crawler. The aims were 2.0 at full speed and when polite, and 1.5 on large files. **Only the last is met.**

    lab/cost/compare --bin OLD --bin NEW --runs 3 --check --peer floor --peer wget2 fast

These are alternate runs of 2d4cedb and fec09bf, on five cores of a shared machine, with every file checked.

| | floor | 2d4cedb | now | times the floor, by medians | peak MiB |
|---|---|---|---|---|---|
| `fast`, µs for a URL | 497, 486, 473 | 1,764, 1,959, 2,039 | 1,245, 1,213, 1,201 | 4.0, now **2.5** | 1,188, now 624 |
| `polite`, µs | 685, 664, 698 | 2,456, 2,273, 2,571 | 1,791, 1,934, 2,122 | 3.6, now **2.8** | 539, now 469 |
| `large`, ms | 106, 98, 106 | 332, 323, 345 | 144, 130, 137 | 3.1, now **1.3** | 109, now 68 |

[The first listing](100-sealed-where-it-lies.md#checksums) of the files is not in those. It adds 170 µs, 98 µs and 118 ms, which makes 2.8, 3.0 and 2.4 times the floor for a tenant that uses WASAPI.
wget2 took 1,665, 1,565 and 1,656 µs in `fast`, so we save 1.37 times as many URLs for a CPU-second. The aim was 1.5. Wget and spider were not run again. The archive has 56.21 KB for a URL, and had 56.34.

## Each change
Most were measured once, and runs of one build differed by a fifth, so the shares from profiles are the better guide.

| change | its own gain |
|---|---|
| extents, and large bodies without a second file | `fast` from 4.0 to 3.3 times the floor, and `large` from 3.2 to 1.5 |
| klauspost/compress 1.21.1 | inflating from 380 to 130 µs, which is the speed of the floor's own inflater |
| buffers of 64, 128, 256 and 512 KiB, and commits at 20 MiB | with the last row, `fast` from 3.3 to 2.4. Waiting pages had filled a crawl's account, so that it committed every few pages. The coordinators' CPU halved |
| a crawl searches a large page on each core | one fast crawl kept 3.3 of four cores busy. On a busier machine that was 2.5 to 2.8, where 2d4cedb had 2.1 |
| turns at the CPU are handed over directly, a PDF's buffer is reused, and words, styles and class names are read faster | 4% of `polite` together, side by side |
| headers and tiny records are compressed without a compressor's tables | 28 µs, with cold caches, and 19 bytes |
| a page's stack grows once; a crawl that renders nothing gathers no names | at most 1.9% and 1.5%, by their shares before |
| the heap grows by what the collector must scan, and not by all that is live; the repacker keeps at most 64 MiB | a polite worker's peak from about 700 MiB to 470. `GOGC=50` gave 600 |

## What is left
The profile of `fast` is flat. Links and sketches take 24%, fetching 14%, coordinators 10%, deflating plain text 9%, inflating 9%, judging and queueing links 7%, and the two SHA-1s 6%.
In `polite`, [the measure of new content](50-a-measure-of-new-content.md) takes about 13%, since a host's first twenty pages are all read. Coordinators take 11%, and ending 302 crawls 8%. The floor does none of that.

## What did not help
- Level 4 for long texts would save 28 µs, and add 0.3% to the archive.
- Reading eight letters at once, with the same hashes, took only about 5% off the search.
- Intel's fastgo could not be obtained, and was not tried. The other quick inflaters that we found need cgo.

**A wrong guess:** we took the library's inflater for slow, and had written one of our own. A newer release of the same library had become three times as fast.
