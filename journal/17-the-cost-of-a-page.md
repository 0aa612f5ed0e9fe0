# 17. The cost of a page

After the small crawl's wait, the number that matters is saved pages per CPU-second. This file has the comparison with other crawlers, and the decisions that it led to: how to compress, a link scanner of our own, and fewer wake-ups.

## The aim, and the result
The aim: ten times Heritrix's saved pages per CPU-second, and twice Wget's, counting the whole cluster
and its sealing, with archives at most 15% larger than gzip's default gives.

`lab/peers/peers.py` runs the three in turn on the lab's standard page of 30 KB. These are three rounds
on one VM of 8 cores, with fairshare at 52267bb. The peers are measured once they are warm.

| | pages per CPU-second | archive against gzip's default |
|---|---|---|
| Heritrix 3.13.0, tuned | 126; 156; 137 | +0.0% |
| Wget | 667; 765; 767 | -0.3% |
| fairshare, folder store | 2,372; 2,866; 2,778 | +2.4% |

By medians that is 20 times Heritrix and 3.6 times Wget. Our worst run against their best gives 15 and
3.1. The peers do not do quite the same work: Heritrix also writes a metadata record for each page, and
both spend more on compression. The last column is against zlib; against Go's gzip ours is +3.9%.

On the same VM, each with a clean audit:

| | `lab run ...` | pages per CPU-second |
|---|---|---|
| HTTPS, connections reused | `cost --set groups.large.site.tls=1 --set groups.medium.site.tls=1` | 2,469; 2,614; 2,651 |
| real HTML, 17 KB a page when compressed | `real-html` | 782; 785; 701 |
| Ceph with one copy, its CPU counted | `cost --store ... --store-pids ... --set settle=15s` | 1,667; 1,824; 1,871 |

The Python manual's archive is 8.4% larger than Go's gzip makes it. These are all costs at full speed.
Polite traffic costs more for each page: `uneven` gives about 1,200, and `bench` [about 1,000](#against-the-first-working-version).

### Where the CPU goes
Shares of the workers' CPU in `cost`, from `perf record -g`, with a first draft of [our deflate](#a-detour-a-deflate-encoder-of-our-own-for-records-under-64-kib):

| compression | links | the store's writes | the fetch | SHA-1 | delivery and frontier | waking threads |
|---|---|---|---|---|---|---|
| 25% | 11% | 10% | 8% | 8% | 5% | 5% |

Nothing but compression is above about a tenth, and two thirds of the store's share is the kernel's copy into its cache.

### Savings that we did not take
- **Reading and writing sockets without telling Go's scheduler**, to save it waking threads. We expected
  up to a tenth. Over five pairs of runs of `cost` the change was between -5% and +3%, and over five of a
  shortened `uneven` between -12% and +4%. That pays for no use of `unsafe`.
- **Leaving out `WARC-Block-Digest`**, which is optional, would save nearly 4%. It is the only digest that
  covers a response's headers, and an archive's users check such things.
- **Collecting garbage less often.** Marking was 2.5% of the CPU in `one-giant`, which is not worth more memory.

## Compression
Compression is the largest cost of a page: 60% of a profile of `capture.Page` on the standard page
(digests 17%, links 17%). An archive may be at most 15% larger than gzip's default level makes it.
So: the cheapest level that stays within that.

### Options: one level for everything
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

### The decision: level 3 up to 48 KiB, and level 5 above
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

### Not taken: leaving the request record uncompressed
We expected resetting a compressor for 600 bytes to be costly. At these levels a reset clears no
table, and the whole record is 4% of the profile. Storing it saved about 5 us on 2 KB pages, nothing
that could be told from noise on standard ones, and raised the excess on 2 KB pages from 1.7% to 14.4%.

The `warcinfo` record is stored, for another reason: its length fixes every later offset, so it must
not depend on a library's version.

### A detour: a deflate encoder of our own, for records under 64 KiB
In a profile of whole workers (`perf record -g` around `lab run cost`), compression was about 34% of
the CPU, three times anything else. The library's faster levels were already ruled out: on real HTML
they lose more than the 15% that we allow ([the levels](#compression)).

A library must handle a stream of any length. Nearly all our records are whole and short. For those,
one block is enough, a position is a `uint16` that needs no bounds check, and two hash tables take 32 KiB.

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

It had this price:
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

We tried these variants of it, and did not keep them:

| | result |
|---|---|
| One hash table | 16.5% and 17.1% on the manual's two larger bands: too much |
| Tables twice as large | 0.3 points smaller |
| A second search from the end of each match | 0.5 to 0.7 points smaller |
| Choosing between candidates, and measuring a match, without branches | Slower: 75 us against 68 on the smallest band |

We expected to halve the time, and got a quarter off.

### The detour reversed
We deleted the encoder in 40b930b†, and went back to level 3 up to 48 KiB and level 5 above. It was a risk of the worst kind, an archive that cannot be read, taken to
improve a figure on our own synthetic page. Most real sites send their pages compressed already.

For a whole cluster, going back cost 17% in `lab run cost`, and nothing that could be measured in `real-html`. For records, digests and links alone it does show on real text.
These are three runs each on one core of a busy machine (`go test ./internal/web/capture -run '^$' -bench Page -cpu 1 -count 3`):

| pages | ours, us | klauspost, us | ours, over gzip's default | klauspost, over gzip's default |
|---|---|---|---|---|
| standard | 189; 208; 256 | 228; 248; 255 | 3.9% | 4.0% |
| 2 KB | 42; 45; 50 | 38; 39; 44 | 6.1% | 1.7% |
| manual, 15-60 KB | 239; 255; 270 | 317; 321; 329 | 12.4% | 9.7% |
| whole manual | 735; 757; 803 | 804; 845; 889 | 8.4% | 7.4% |

So archives of real HTML are 1 to 2% smaller, and there are about 470 lines fewer. The other figures in this file were measured with our encoder.
Only the stored `warcinfo` record is still wrapped by hand, in six lines, and a test holds it to the same bytes as before.

## Finding links without a tokenizer
With libraries, links cost more than compression: on real pages, 352 us for x/net/html and 412 us for
nlnwa/whatwg-url (`git show 4718f21:spikes/peers/RESULTS.md`). The faster tokenizer, tdewolff's, lost links
near `<svg>`.

We wrote a scanner that only notes where interesting attribute values lie, and a resolver that applies the
URL standard's path and query rules to bytes. Odd authorities still go to the library. One core of a busy
machine, three runs:

| | ours | library |
|---|---|---|
| a page of the Python manual, 15-60 KB | 66-72 us, resolving included | 468-504 us, tokenizing alone |
| resolving one reference | 123-131 ns, no allocation | 3,300-4,500 ns, 53 allocations |
| checking its scope, 10,000 seeds | 141-176 ns (host), 190-236 ns (prefix) | |

    go test ./internal/links ./internal/weburl ./internal/crawl -run '^$' -bench . -benchmem -cpu 1

A page of 5,000 links costs 5.3 ms in all, half of it for the records. At that rate 220,000 links a second take a
quarter of a core.

Resolving waits until the scan has ended, because `<base>` and `<meta charset>` may follow the first link. It
also means that a page in a legacy encoding is never transcoded: only values with non-ASCII bytes are.

### How we know that it is right
Both libraries remain as oracles, in seeded tests and fuzz targets, and the scanner agrees with the
tokenizer on every page of the manual's library reference. The one disagreement so far was the library's: it takes
the host `-0` for the address 0.0.0.0. We also escape `^` in paths, as the current standard does and it does not.

A crawl of the whole manual requests exactly the URLs that `wget -r -p` does (a test). Wget follows every
`<link>`; we follow style sheets, icons and OpenSearch descriptions, which the manual links to in no other way.

### Choices where the standards leave one
- `noscript`, `noframes` and `noembed` are read as markup. `frame`, `embed`, `track`, image inputs, posters,
  `background` and SVG's references count as embeds.
- Error pages are searched too, since replay needs their embeds. A redirect's body is not.
- The scopes `host` and `domain` ignore scheme and port, as politeness does. `prefix` ignores the scheme.
- In robots.txt, `Crawl-delay` does not end a list of user agents (RFC 9309, 2.2.4). Our first version
  therefore applied the next robot's delay to us as well; a delay now belongs to the agents directly above it.

### Limits
Links that scripts build are not found, nor those in `srcdoc` or bare strings in `image-set()`. A page made to alternate between
odd authorities pays the library's price for each link.

## A lightly loaded node spends its CPU on waking up
Most workers are mostly idle: ten polite crawls make nine pages a second. Such a worker used 18 to 24 ms
of CPU a second, of which the pages' own work was a quarter to a third. Three coordinators used 0.4 cores
for ten workers.

We expected the workers' five calls a second to be the cost, and planned one combined heartbeat. `perf`
put gRPC at a tenth of a worker or less, so it was not built. The costs were these:

- **Go's monitor thread: 17 to 30% of a worker.** Whenever anything runs, it polls every 20 µs plus the
  kernel's timer slack, which is 50 µs. Go's own profiler does not show it.
- **Rounds of raft.** At 150 workers, most of a coordinator's profile was raft's small messages and the
  wake-ups that they cause. Every status call made two barriers (who asks, and then the crawl), and every
  `Watch` without news one.

We made four changes:
- Nodes run with a timer slack of 1 ms (`internal/cli/slack_linux.go`). Go's timers are no finer than
  that anyway. A thread can set only its own slack, so the process sets it and executes itself again.
  The monitor fell to 2% of a worker. The price: a sleep may be 1 ms longer, and a one-core worker notices
  that much later that a system call has blocked.
- A `GET` needs one barrier, and those that only `GET`s want are 20 ms apart (`internal/ledger/barrier.go`).
  It is still linearizable, as the barrier begins after the request. `POST`s and news for a worker do not wait.
  The price: a status call takes 10 ms at the median under load, where it took 2.
- `Watch` says that there is no news if a barrier has passed in the last 250 ms.
- Batches of renewals are 50 ms apart, and of commits 25 ms, where both were 10.

On 8-core VMs, one run each, all changes together. The same VM's figures varied by up to 45% between
later runs, so the counts of context switches are the firmer evidence. `lab run scaling --scale 1` and
`--scale 15`, shortened to 45 s:

| | 10 workers, before | after | 150 workers, before | after |
|---|---|---|---|---|
| a worker, ms of CPU a second | 23.8 | 17.7 | 17.8 | 10.9 |
| its context switches a second | 343 | 130 | 349 | 147 |
| three coordinators, cores | 0.40 | 0.25 | 1.85 | 0.75 |
| their context switches a second | 7,200 | 3,600 | 37,100 | 13,800 |
| pages per CPU-second | 125 | 185 | 277 | 461 |
| start, p99 | 12 ms | 8 ms | 28 ms | 9 ms |
| status, p50 and p99 | 2, 13 ms | 2, 19 ms | 2, 16 ms | 10, 22 ms |

## Against the first working version
The tag `baseline` is f51a815, the first version that ran the main job from end to end. **It has no
sealing**, so its cost leaves out work that later versions pay for.

It was run alternately with 02815db on an otherwise idle machine of 32 cores, with the seeds 8101, 8102
and 8103. The later version's lab judged both. Every run is shown, and all twelve passed the audit.

    lab run bench --binary PROGRAM --seed 8101
    lab run cost --binary PROGRAM --seed 8101

| `bench` | f51a815 | 02815db |
|---|---|---|
| start p50, ms | 12; 12; 14 | 9; 9; 10 |
| start p99, ms | 64; 45; 95 | 37; 39; 43 |
| stretch p50 | 0.31; 0.31; 0.31 | 0.30; 0.30; 0.30 |
| stretch p99 | 0.77; 0.90; 0.86 | 0.75; 0.88; 0.84 |
| stretch p99 on shared hosts | 0.88; 1.05; 0.99 | 0.87; 0.95; 0.95 |
| recovery p50, s | 3.69; 3.57; 3.48 | 3.37; 4.00; 3.43 |
| slowest recovery, s | 4.05; 4.40; 3.85 | 3.98; 4.31; 3.94 |
| worst share in 30 seconds, % | 89.5; 94.3; 94.0 | 95.0; 94.6; 95.1 |
| pages per CPU-second | 602; 610; 750 | 921; 969; 1,112 |
| peak memory of a worker, MiB | 136; 150; 174 | 127; 168; 210 |
| peak memory of a coordinator, MiB | 68; 69; 72 | 101; 99; 102 |

| `cost` | f51a815 | 02815db |
|---|---|---|
| pages per CPU-second | 1,843; 2,106; 1,909 | 2,420; 2,381; 2,013 |
| pages a second | 6,550; 7,772; 6,636 | 6,367; 5,811; 6,048 |
| peak memory of a worker, MiB | 232; 219; 249 | 200; 202; 219 |

Two things got worse. Coordinators hold more memory, and so did workers in two runs of `bench`. And `cost`
takes longer, although it takes less CPU; we have not found out why. [It no longer does](#again-at-5abaee1).

### Again, at 4e1e447
The same way, with the seeds 41, 42 and 43. All six runs passed the audit.

| `bench` | f51a815 | 4e1e447 |
|---|---|---|
| start p99, ms | 123; 120; 47 | 120; 99; 46 |
| stretch p99 | 0.89; 0.88; 0.88 | 0.87; 0.86; 0.84 |
| stretch p99 on shared hosts | 4.66; 1.62; 1.03 | 4.46; 1.45; 0.96 |
| slowest recovery, s | 4.27; 4.52; 4.27 | 3.49; 4.04; 3.61 |
| worst share in 30 seconds, % | 88.3; 95.9; 91.8 | 97.4; 96.0; 97.3 |
| pages per CPU-second | 669; 775; 753 | 1,065; 1,085; 1,141 |
| status p99, ms | 6; 7; 6 | 22; 23; 22 |
| peak memory of a coordinator, MiB | 72; 70; 71 | 101; 102; 102 |

Start times have not changed: they follow the seed. Status calls are slower, which is the price of
[fewer rounds of raft](#a-lightly-loaded-node-spends-its-cpu-on-waking-up).

### Again, at 5abaee1
The same way, with the seeds 9101, 9102 and 9103. Each round also ran `cost` with `--out` under `/dev/shm`, to see what the
disk has to do with its speed. All eighteen runs passed the audit.

| `bench` | f51a815 | 5abaee1 |
|---|---|---|
| start p50, ms | 10; 14; 10 | 11; 12; 11 |
| start p99, ms | 43; 116; 63 | 42; 92; 39 |
| stretch p99 | 0.83; 0.90; 0.89 | 0.81; 0.90; 0.89 |
| stretch p99 on shared hosts | 0.98; 2.31; 0.67 | 0.98; 2.12; 0.63 |
| recovery p50, s | 3.45; 3.86; 3.63 | 3.33; 3.52; 3.04 |
| slowest recovery, s | 3.72; 4.54; 4.06 | 4.21; 4.23; 3.36 |
| worst share in 30 seconds, % | 95.8; 88.1; 87.7 | 97.4; 95.4; 97.3 |
| usable slots busy, % | 98.8; 98.8; 98.7 | 99.3; 99.3; 99.2 |
| pages per CPU-second | 731; 754; 647 | 1,049; 1,133; 1,115 |
| status p99, ms | 8; 16; 7 | 23; 23; 22 |
| peak memory of a worker, MiB | 173; 146; 142 | 178; 158; 181 |
| peak memory of a coordinator, MiB | 69; 71; 69 | 106; 105; 102 |

| `cost` | f51a815 | 5abaee1 |
|---|---|---|
| pages per CPU-second | 2,045; 2,116; 2,311 | 2,268; 2,600; 2,509 |
| pages a second | 7,022; 6,667; 6,774 | 8,275; 9,511; 9,302 |
| peak memory of a worker, MiB | 233; 224; 232 | 208; 204; 216 |
| in memory: pages per CPU-second | 2,437; 2,425; 2,486 | 2,165; 2,652; 2,853 |
| in memory: pages a second | 9,183; 6,198; 8,244 | 7,450; 8,830; 10,012 |

`cost` is no longer slower: it was faster in five pairs of the six. In the round of the other pair, the machine's cores waited 36 s
for their host, against 5 s in the baseline's. The baseline's slowest run came in a round in which they waited 30 s. In the other three rounds it was under 4 s.

Why 02815db was slower is still not known, but this rate is a poor measure. It counts until the last crawl ends, and
a few large crawls finish alone: the baseline's slowest run saved 159,000 pages in 20 s, and needed 11 s for the other 35,000.

Status calls and the memory of `bench` are still worse than the baseline's, and so was one slowest recovery.

## Where the rise in CPU went
Workers took 17% to 48% more CPU than at f72ae09. We ran both side by side under `perf record -g`, once for each workload, on a busy machine. We had expected polling by the new slicer, and found none that matters.

| workload | workers' samples, f72ae09 → after | what the difference is |
|---|---|---|
| `bench` | 25,750 → 34,799 | Compression is 7,300 of the 9,000: [the price of deleting our encoder](#the-detour-reversed). Finding links is 700 |
| `shared-and-giant` | 905 → 1,458 | About half is calls to the gate. Turns used to be lengthened to cover their waits for slots, and now there are none, so a shared host changes hands more often. Compression is a fifth |
| `thousand --scale 0.05` | 12,066 → 11,054 | Less, although compression rose. A third of either is Go's scheduler and its monitor thread |

So waking up is still the largest cost of a worker with little to do, and we removed two timers (2b79e92†). The gate's agent woke ten times a second and now wakes once. Memory was checked twenty times a second,
and now when it could have reached the alarm at 2 GiB a second. We did not measure their gain apart.

Afterwards, on a VM that lost 1.5 cores to its host, one run each, f72ae09 → now:

| | workers' CPU, s | pages per CPU-second |
|---|---|---|
| `bench`, side by side | 126 → **160** | 841 → **722** |
| `shared-and-giant`, side by side | 20.2 → **22.6** | |
| `ordinary-day` for 130 s, in turn; the host took 1.6 and 3.8 cores | 1,042 → **1,163**, for 5% more pages | 522 → **488** |
| `thousand` for 180 s, in turn, on another VM | 4,059 → 3,628, for 34% more pages | 157 → 220 |

**The aim of no more CPU is missed** wherever pages arrive uncompressed. No other level of the library wins it back. In `bench`, level 4 saved 4% of the workers' CPU, but it cost 5% more in `cost`.
Level 2 saved 7%, and leaves no margin on real text. Level 1 for records under 4 KiB saved nothing.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
