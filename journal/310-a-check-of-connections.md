# 310. An independent check of connections

This checks entries [294](294-keep-connections-by-http2.md) and [295](295-early-commits-and-the-collector.md) with real processes.

## Longer connections swap more answers
A site that falls one answer behind, and drops what it owes, sends the bytes of a sound one. So the benchmark's origin need not misbehave: it counts the requests that follow each request on its connection. Their mean is the number of answers that one such fault swaps.

    lab/cost/compare --peer none --runs 2 --bin OLD --bin NEW fast

| `fast`, two runs in turn | swapped by one fault | URLs for a connection | µs for a URL |
|---|---|---|---|
| b210c05 | 2.7, 2.8 | 2.2 | 2,472, 2,708 |
| entry 295 | **10.8, 11.2** | 7.0, 7.2 | 2,022, 2,273 |
| b210c05, later | 2.9, 2.7 | 2.2 | 2,466, 2,494 |
| short connections again | 2.9, 2.8 | 2.3 | 2,313, 2,663 |

The rule was that no more may be swapped, so [the longer connections are gone](bugs/2756-longer-connections-swap-more.md). With them goes the gain in CPU at full speed, of about a sixth. The machine was crowded, and other crawls shared the cores in the last two rows.

A worker with CPU to spare has always had longer connections, of up to 33 requests. One could argue that a busy worker may then have them too. But busy workers make most requests.

## Broken HTTP/2
Node's server played 49 sites, directly and behind tinyproxy: resets, GOAWAY, refused streams, stalls, silence, errors under HTTP/2 alone, trailers, 103, large and odd headers, 120 cookies, a session, and two crawls at two names with one certificate. That found [2755](bugs/2755-broken-http2-loses-pages.md). No connection carried two crawls or two names, and no page came sooner than its delay.

Our first fix gave only pages their try by HTTP/1.1. The `HEAD` that tests a host then went by HTTP/2, for the very page that HTTP/1.1 had just rescued, and four crawls took their host to be down.

Six crawls of nginx ran while it was reloaded, its workers were killed, one of our workers was killed and another paused. All 480 files were saved once and whole.

## Memory
| the peak of a worker of 512 MiB | b210c05 | with the new pace |
|---|---|---|
| `lab run hostile` | | 265 |
| `lab run giant-frontier`, cut to three minutes, three workers and 5 million URLs | | 211 |
| 64 slots: slow files, huge headers and 1,000 sound hosts | | 319 |
| the same with 500 slots | 448 | 468 |
| 500 slow files that all have huge headers, by HTTP/1.1 | **526, 540** | **546**; after [2757](bugs/2757-huge-headers-pass-the-memory.md), 394 |
| the same where HTTP/2 is offered | 438 | **541**; after 2757, 494, 461, 501 |

We first blamed HTTP/2's decoder, and then the collector's pace. But the old pace gave 531 and 562 MiB, and a limit of 64 KiB on HTTP/2's headers gave 538. So the pace stays. The last row leaves little room.

## Why the benchmark's builds did different work
Both differences come from linked files (563a828c).
- **711 unknown URLs in `fast`.** The corpus points 8% of its links at a host that serves nothing, and keeps their texts. Some end in `.pdf`, and others say "Download the ebook". So the crawls asked for those as files, as the manual says. The benchmark now sets `linked_files` to `in_scope`, and `fast` fails on any unknown URL.
- **Fewer bytes in `polite`.** A page's links to files are now queued after its other links. In the first 20 s, 76ead242 fetched 34 PDFs and films of 51 MB, and the new build none. No request is wasted. But the new build's mix is lighter, 43 KB for a URL against 61, so its polite figures flatter it.

## The changed tests
The five tests that entry 294 lists are as strict as before. Four run their old case after putting the line on HTTP/1.1, and the fifth allows fewer connections.
