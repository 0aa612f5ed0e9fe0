# 295. Early commits, and the collector's pace

The aims for a fetched URL were 2.0 times the floor's CPU at full speed, 2.3 when polite, and 1.8 times wget2's URLs for a CPU-second. **All are missed.** These changes only win back, at full speed, what has been added since 76ead242.

    lab/cost/compare --bin OLD --bin NEW --peer floor --peer wget2 --runs 3 fast

The runs alternated on three cores of a crowded machine. [Entry 294](294-keep-connections-by-http2.md) has the polite ones.

| `fast`, µs for a URL | before | d3fbb4d9 | the floor | wget2 |
|---|---|---|---|---|
| against 76ead242 | 2,330, 1,959, 2,129 | 2,285, 2,113, 2,059 | 530, 564, 601 | 2,009, 2,077, 2,217 |
| against a8d1143d, just before | 2,460, 2,333, 2,462 | 2,023, 2,286, 2,085 | | |

Since 76ead242 the crawl also asks for 711 URLs that the benchmark's sites lack. Their cost counts, and they do not.

**The longer connections were taken back,** since they let a site swap more answers ([entry 310](310-a-check-of-connections.md)).

## Each change
**Responses that waited for the CPU counted as pages to be stored.** At full speed a connection carried 2.2 URLs, although a visit has up to 32. We took that for the check of bug 510. But 7,300 of 7,975 checks came from a shortage of memory: the worker's 36 crawls each had about 8 MiB of responses waiting. So each crawl asked for an early commit with each page, and closed its connection to free pages in doubt. Neither frees a waiting response.

| change | its own gain |
|---|---|
| waiting responses ask for no early commit | side by side at `--scale 0.45`, once: 2,283 to 2,019 µs, and 3.7 to 8.4 URLs for a connection. At full scale, 2.2 to 3.6 |
| a connection is kept while such responses are still to free memory | 3.6 to about 6 URLs for a connection. Its CPU is lost in the noise |
| the heap grows by 250% of what the collector scans, and not by 100% | the collector's part of a polite profile fell from 11% and 14% to 5%. The peak of that worker of 2,400 slots rose from about 420 MiB to 570. The heap still at most doubles, and the worker's limit holds |
| only the labels of controls are read for words of assent | at most 0.9% of `polite`, by its share before |

## What did not help
A build with profile-guided optimisation took 3,782 µs beside 3,548, in one noisy polite run. It needs five more CPU-minutes to compile, so it was dropped.

## What is left
The profile of `fast` is flat: links and sketches 23%, coordinators 14%, deflating 8%, reading responses 7%, connecting 7%, inflating 7%, the store 5%, and the two SHA-1s 4%. These were seen and not tried:
- X25519 takes 1.7% of `polite`. Go's P-256 should be quicker, but Go sends its key first only if X25519 is not offered at all.
- The input buffers of TLS are an eighth of all allocation, since each new connection grows its own.
- Go's scheduler and monitor take 3.5% in the coordinators, which wake for every message of raft.
