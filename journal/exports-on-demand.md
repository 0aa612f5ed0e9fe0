# Indexes are made on demand, from a log that grows with the archive

A crawl log, an index, a WACZ and a report all need the same facts about each record. Nothing but
inflating a record tells where the next one begins, so somebody has to read the whole archive.
All figures are from a machine that was busy with other work.

## Who reads it
| option | cost to a page that nobody exports | first export |
|---|---|---|
| a worker, when it seals | 320 to 360 µs, on top of the 820 µs that capturing a page of the Python manual costs | only sorting |
| the capturing worker, which has the facts at hand | not built: little processor time, but a second stream through packs, commits, sealing and garbage collection | only sorting |
| a coordinator, when asked | none | 42 to 48 MB of archive a second |

    go test ./internal/export -run - -bench RealPages; go test ./internal/capture -run - -bench Page/whole

The first row is the third one's reader, timed; we did not build it into sealing. We chose the third.
**Its price: a terabyte takes six hours to export the first time**, at each coordinator that is asked,
and again after that one restarts. If that comes to matter, keep the log's blocks in the store.

The log is the only thing that is kept up to date. We had thought of a binary catalog beside it, until we saw
that Heritrix's last field has room for a record's offset: then the log is the catalog, and is served as it lies.

## Same bytes everywhere
An archive only grows, so its length names a version, and we let nothing else into an output: not the
crawl's name, not the time of asking. (The report also has the ledger's skip counts, and its ETag covers them.)
The SHA-256 and CRC that a WACZ needs of the archive are carried along in the same reading, with a copy of
their state every 128 MB, from which an earlier version is found again. The archive itself is never copied.
Three coordinators gave identical bytes for all four outputs; 600 random ranges of 20 KB, dealt among them,
took a median of 3.8 ms on a folder store. Each reads a whole span of up to 4 MiB, to check it.

## Beside the ledger
Four tenants export 5,500 real pages each on a node of two cores, while a fifth changes its crawl. Two runs:

| | the fifth's median | 99th percentile | the exports take |
|---|---|---|---|
| no exports | 1.6 to 1.7 ms | 3.6 to 4.2 ms | |
| a goroutine each, left to Go's scheduler | 98 to 117 ms | 177 to 197 ms | 4 s |
| in turns of 5 ms, within a quarter of the cores | 1.7 to 1.8 ms | 6.0 to 6.5 ms | 19 s |

    GOMAXPROCS=2 go test ./internal/export/interop -run - -bench Neighbour -benchtime 1x

For the second row, give `newPacer` a thousand times the cores. Every crawl's commits take the way that
those writes do, so the exports are the ones to wait.

## Size
With 20 million URLs on a million hosts, beginning from a made-up log of 1.2 GiB on disk:

| | seconds | most heap | most disk, with the log |
|---|---|---|---|
| CDXJ | 211 | 92 MiB | 3.3 GiB |
| WACZ | 261 | 89 MiB | 3.7 GiB |
| report | 64 | 85 MiB | 1.3 GiB |

    FAIRSHARE_EXPORT_URLS=20000000 go test ./internal/export -run Giant -v -timeout 30m

## Watching is not exporting
A dashboard that polled the report would make a coordinator read every byte of every crawl that anybody has
open. So a crawl's page polls `/activity`, which reads at most the last 2 MiB every two seconds. It must find
a record's start without help, and an archived `.warc.gz` lies in our archive byte for byte, since it does
not compress. Believing the first record that parses shows forged URLs (the test fails so if we do); we believe
only a chain of records that reaches the end.

## What we got wrong
- We assumed that every failed URL leaves a record. A screenshot of the report said 0 failed beside a crawl
  that said 24: URLs excluded while queued are only counted. The total now adds them from the ledger.
- A cached log pointed into its catalog, which could be evicted first. We found that by rereading, and now
  a test drops each part of the cache in turn.
- We expected to differ from `cdxj-indexer` on odd URLs, and Schemathesis to find something. With 2,000 random
  awkward seeds, and about 4,500 generated calls, neither happened.
