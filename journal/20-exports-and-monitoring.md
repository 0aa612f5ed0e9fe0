# 20. Indexes and figures are made by coordinators, on demand

Crawl logs, indexes, WACZ files and reports are made when somebody asks for them, so that a page which nobody exports costs nothing. Figures for operators come from what coordinators see anyway, so that an idle worker costs nothing.

**The first half of this was later reversed:** records are now [indexed as they are captured](32-index-at-capture.md), and the exporter described here is gone, with the commands that measured it.
What remains of it is that every coordinator gives the same bytes, and that exports take turns.

## The problem
A crawl log, an index, a WACZ and a report all need the same facts about each record. Nothing but
inflating a record tells where the next one begins, so somebody has to read the whole archive.
All figures are from a machine that was busy with other work.

## Options: who reads the archive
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

### Every coordinator gives the same bytes
An archive only grows, so its length names a version, and we let nothing else into an output: not the
crawl's name, not the time of asking. (The report also has the ledger's skip counts, and its ETag covers them.)
The SHA-256 and CRC that a WACZ needs of the archive are carried along in the same reading, with a copy of
their state every 128 MB, from which an earlier version is found again. The archive itself is never copied.
Three coordinators gave identical bytes for all four outputs; 600 random ranges of 20 KB, dealt among them,
took a median of 3.8 ms on a folder store. Each reads a whole span of up to 4 MiB, to check it.

### Exports must not slow the ledger
Four tenants export 5,500 real pages each on a node of two cores, while a fifth changes its crawl. Two runs:

| | the fifth's median | 99th percentile | the exports take |
|---|---|---|---|
| no exports | 1.6 to 1.7 ms | 3.6 to 4.2 ms | |
| a goroutine each, left to Go's scheduler | 98 to 117 ms | 177 to 197 ms | 4 s |
| in turns of 5 ms, within a quarter of the cores | 1.7 to 1.8 ms | 6.0 to 6.5 ms | 19 s |

    GOMAXPROCS=2 go test ./internal/export/interop -run - -bench Neighbour -benchtime 1x

For the second row, give `newPacer` a thousand times the cores. Every crawl's commits take the way that
those writes do, so the exports are the ones to wait.

### At a large size
With 20 million URLs on a million hosts, beginning from a made-up log of 1.2 GiB on disk:

| | seconds | most heap | most disk, with the log |
|---|---|---|---|
| CDXJ | 211 | 92 MiB | 3.3 GiB |
| WACZ | 261 | 89 MiB | 3.7 GiB |
| report | 64 | 85 MiB | 1.3 GiB |

    FAIRSHARE_EXPORT_URLS=20000000 go test ./internal/export -run Giant -v -timeout 30m

### The dashboard does not export
A dashboard that polled the report would make a coordinator read every byte of every crawl that anybody has
open. So a crawl's page polls `/activity`, which reads at most the last 2 MiB every two seconds. It must find
a record's start without help, and an archived `.warc.gz` lies in our archive byte for byte, since it does
not compress. Believing the first record that parses shows forged URLs (the test fails so if we do); we believe
only a chain of records that reaches the end.

### Wrong guesses
- We assumed that every failed URL leaves a record. A screenshot of the report said 0 failed beside a crawl
  that said 24: URLs excluded while queued are only counted. The total now adds them from the ledger.
- A cached log pointed into its catalog, which could be evicted first. We found that by rereading, and now
  a test drops each part of the cache in turn.
- We expected to differ from `cdxj-indexer` on odd URLs, and Schemathesis to find something. With 2,000 random
  awkward seeds, and about 4,500 generated calls, neither happened.

## Watching the promises
Operators want shares over time, start times and recoveries. Librarians want to see what an exclusion would remove. Neither
may cost a page or an idle worker anything. The alternatives below were weighed on paper, and only the chosen ones built.

### Options: who measures
| | |
|---|---|
| a `/metrics` on every worker | 1,000 more targets and open ports. And a worker cannot time a recovery, which begins on another |
| the leader | It forgets all when it is replaced, and the recovery of most interest is of the rack that held it |
| **every coordinator, from its mirror** | It sees each lease end and each commit anyway, and times both by one clock |

So pages saved, recoveries and "no count fell" are a few subtractions as a head changes. Only a first request is invisible
there. The holder mentions it once in its next report, and the leader repeats it in its standings for five seconds. That figure
begins at admission, so it leaves out the client's own wait and retries; the lab measures those from outside.

A crawl's history is 64 points, whose step doubles from 2 s to 32 s. A fixed step would show a young crawl nothing, or an old
one two minutes. Reading 10,000 crawls takes the monitor 1.2 ms (`go test ./internal/monitor -bench Read`).

With 10,000 very polite crawls running on 66 workers, on one busy machine, all of the observing took a coordinator 8 ms of
CPU a second. In Chromium the list appeared in 33 ms, a crawl in 44 ms, and the cluster's page in 62 ms (one visit each).

The alarm for a missed share is cautious: it judges only crawls that wanted more than their share at every reading for five
minutes. For the rest, the share is our own estimate of their demand.

### Previewing an exclusion
The plan was to ask the holder for a sample. But people suspend a trapped crawl first, and then it has no holder. Asking the
*last commit* serves both cases, takes no lock of a running crawl, and can be left to any worker. The URLs in the log are
counted exactly; of a spilled queue, 64 evenly spaced blocks are read. Over a folder store, 217,000 pending URLs took 27 ms.

**A wrong guess.** 17,000 URLs seemed a sample good to a percent. Then a pattern for 10 of 200 like hosts showed "about 910 of
84,144", where some 4,200 were to be expected. The queue is sorted by host, so a block is one draw, and the sample was 64. A
preview now gives Wilson's interval for that many draws. Later in that crawl it said 11,132 of 217,101, between 4,285 and 28,672;
twelve seconds after excluding, 11,810 had been removed. The interval is wide, but a trap is a large part of a queue.

## Bugs that were found later

### W11: forged activity, a report's version that changed, and smaller wrong answers

| how it showed | the cause, and the fix | test |
|---|---|---|
| A site could forge lines in `/activity` | That looked for gzip headers in the archive. It comes from [the index](32-index-at-capture.md) now | `TestAPageCannotForgeActivity` |
| A report's `Content-Location` gave other bytes later, and its download could not resume | Skips and seeds are not in the archive, and were always today's. The `ETag` and that URL (`as_of`) now carry them | `TestAVersionOfTheReportKeepsItsSkipsAndSeeds` |
| A missing sealed file was reported as "the cluster is not available" | A missing object now counts as damage | `TestAMissingFileIsCalledDamageAndTheRestCanBeDownloaded` |
| The second spelling of a seed stayed at status 0 | Seeds that normalise alike have one row | `TestTwoSpellingsOfASeedAreReportedAsOne` |
| An `If-Range` of bare digits got a 200 that ended at that length | Only a real tag names a version | the same |
| A header line of `\r\r\n` gave the wrong size and type, and port 0 the wrong key | The scanner ends a head where the fetcher does, and the key leaves that port out | `TestAnIndexMadeFromRecordsEndsAHeadWhereTheFetcherDoes` |
| Rot in the first bytes of a sealed file was served | Gzip's checksum leaves out the header, which is now compared too | `TestRotInTheHeaderOfASealedFileIsNeverServed` |

The CDXJ's `mime` differed from `cdxj-indexer`'s if it was empty, over 100 bytes or not ASCII, since the index keeps a form that is safe for logs and terminals. An entry with such a type now has a further field, with what that tool would write.
Other entries keep their bytes, and older releases ignore the field. `TestAnyTypeIsIndexedAsItCame` shows it, and `TestOurIndexIsTheirsForAwkwardURLs` compares eight such types with the tool itself.
A type is still cut at 255 characters, the most that RFC 6838 allows (`TestATypeOfAnyLengthIsIndexedWhole`, expected to fail). Without a bound, a site could add 256 KiB to each entry, which coordinators hold in memory.
We tried it without the bound, and the test passed. But 500 responses with types of 250,000 bytes, which took 447 KB of archive, made 750 MB of entries, and one look at their index took 719 MiB.
We then kept the entries as they are, and had the CDXJ read each type that may be cut from its record, as the lines are made. A type of 100,000 characters came out whole, but that was undone too:

| 500 such responses, in 450 KB of archive | types cut | types read from the records |
|---|---|---|
| the CDXJ | 0.9 MB | 750 MB |
| laying it out and sending it, on one core | 3 ms, and 7 reads of the store | 24 s, and 1,011 reads |
| the heap's peak, with different keys | under 1 MiB | 42 MiB |
| the same if the URLs differ only in case, and were fetched in one second | under 1 MiB | **4,136 MiB**, in the process that has the ledger |
| one wrong byte in one such record | the CDXJ is whole | **it fails as damaged** |

Lines with one key are sorted together, which explains the memory, and more work could bound that. The rest follows from any whole type. A site can make the CDXJ 1,700 times as large as its archive,
and the type must lie either in the entries, as we tried first, or in a record, whose damage then costs the whole index. If it fell back on the cut type then, one version of the CDXJ would have two contents.

For the fix that we kept, it was checked independently that crawls with such types which the last release had saved are still read and retried. Their WARC and log kept their bytes, and their CDXJ changed only in those types.

**The cost.** A report's `ETag` is longer.

**Checked independently,** by review of `as_of` and resumed downloads, and by ignoring `as_of`, which fails its test.

### store 3: two ways in which an export never came

**How it showed.** A file from an older release gets its index late. If that index was lost too, the crawl's log, CDXJ and WACZ failed for good.
And four tenants with three long exports each kept every other tenant's exports waiting.

**The causes.** The lost index was noted as damaged, but the object that names it was believed again. The twelve places for preparing exports were first come, first served.

**The fix.** A late index that is found damaged is made again. Each tenant has one place outside the twelve.

**Tests.** `TestATableThatWasMadeLateIsMadeAgainIfItIsLostToo` and `TestManyTenantsWhoseExportsHangDelayNoOther`.

**The cost.** A few MiB of a coordinator for each further tenant that is preparing an export.

**Checked independently,** by review, and by undoing each fix, which fails its test.
