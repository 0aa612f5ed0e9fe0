# 13. Hostile sites may slow only their own crawl

A site can send a million links, endless bodies, or a robots.txt of half a megabyte. Everything that such a site makes a worker do has a bound, and the crawl that
reaches it waits alone. Slow work takes short turns at the CPU, in a queue (a *lane*) in which the crawl that has used least goes first.

## The problem
With one or two crawls of each hostile kind (`lab run hostile`) no node died and memory stayed at 245 MiB, but
a neighbour got 57% of its share. Reading the code for missing bounds suggested worse, so we wrote
`lab run siege`: 39 hostile crawls on two one-core workers, beside 8 large and 71 small ordinary ones.
All runs were on a machine that was busy with other work, and each is a single run.

| | small crawls that finish | stretch p99 | share: worst, median | peak memory |
|---|---|---|---|---|
| before (cd123e6), 512 MiB | 19 of 71 | none | 0%, 0% | 456 MiB |
| after, 512 MiB | all | 1.2 | 72 to 83%, 87% | 460 MiB |
| 256 MiB | all | 1.3 | 72%, 85% | 240 MiB |
| 128 MiB, before the two changes to shares and `MatchReader` | all | 2.3 | 64%, 71% | **178 MiB** |

`hostile` now passes, with shares of 92% at worst and 96% in the median, and 265 MiB.
No lease was lost in the runs whose logs we read. **The siege still fails its bar of 90% for shares**, and at
128 MiB its bar for memory.

## What was wrong, and the first fixes
- **A job in the lane could not be interrupted.** A pattern within the API's bounds takes up to a second
  over one URL, and a page has thousands, so both workers stopped saving pages for good. Now a page that is
  large, or has patterns, or follows a flood of links, works in turns of 2 ms. `MatchReader` lets even one
  match yield. Any job that overruns by 25 ms stops counting against the lane.
- **One lane for all large pages.** A page of 900 KB waited behind million-link pages: a stretch of 11.4 at
  128 MiB. With lanes for three sizes it was 2.3. Patterns run after the document has been let go.
- **Links had no bound in sum.** 48 waiting pages could each swell to 32 MiB. A page's links now take at most
  1 MiB and four times its size, up to 16 MiB, and a crawl with 4 MiB unstored searches no further page.
- **Spool files had no bound.** Failing a download for want of room would fetch it again and again, so it is
  not read for a while, and its deadline moves. Two responses may overdraw, or all could wait for ever.
- Each crawl could keep 12 MiB of robots.txt; now all share 5% of memory. Each redirected seed copied all
  the others, and went to every borrower, even if the scope stayed the same.
- The worker's report waited for each partition's lock. It now repeats the last demand instead.
- The collector's limit left out the program's own 29 MiB.
- **Stalled crawls kept their shares booked**, and the slots went to whoever was near: a crawl of weight 2 had
  20, one of weight 5 had 9. Capping what a stalled crawl is owed raised the median share from 75% to 84%.
- **Dripping sites sat on 5 slots with a share of 2.7** until their timeout, since no one neighbour was short
  enough to abort for. With twelve of them alone (`--set groups.drip.count=12`, the other hostile groups
  removed) the worst share was 83%. Evicting one request every 3 s gave 80%; evicting all the excess, 89%.

## Three guesses that did not help
Without hostile crawls neighbours get 97%. Two dripping crawls alone made that 93% (before evictions), bombs and
huge files alone 92%, and link floods, robots.txt and headers together 85%. In the last two the workers' CPU is
full, and they count 62 of 64 slots as busy while the sites see fewer: we take the difference to be time that a
request, holding its slot, waits to be scheduled. Three guesses did not move the median of 84% by more than
three points: sleeping 1 ms after every 4 ms of slow work, keeping the CPU after a long wait for it (removed in
ddebe58), and two cores, which the lanes then fill as well.

At 128 MiB the heap profile shows 30 MiB of buffers for 64 slots, and up to 57 MiB for one million-link page. Such
sites need 256 MiB.

## Measuring where the neighbours' time went
The neighbours of hostile crawls now had 72% to 84% of their shares, and three
guesses had not moved that. So we stopped guessing. For each crawl we logged its grant, the slots that it held and the
time that its requests took, and set them beside the sites' log and an execution trace.

    go run ./lab/cmd/lab run siege

The machine was shared, with load averages of 20 to 200 on 32 cores. From the third row on, runs had a higher
priority than its other work (`nice -n -10`). The first three rows were on six cores. Each row is one run, unless it gives a range.

| | of 128 slots, open at the sites | a neighbour's request is held but not open | worst share, median |
|---|---|---|---|
| before | 117 | 16 ms | 85%, 87% (and 83%, 86% without tracing) |
| computing yields to the network | 120 | 10 ms | 88%, 90% |
| robots.txt is parsed without sorting | 120 | 9 ms | 87%, 88% |
| large responses stop their crawl sooner, and take turns | 123 | 7 ms | 88%, 90% |
| no bursts after a stop; robots.txt is parsed once | 125 | 3 ms | 90.6 to 92.2%, 91 to 93% (four runs) |
| a stopped crawl is booked only what it uses (6090569) | 125 | 4 ms | **91.4, 91.6 and 92.1%**, 93 to 94% |

A further run of the last at ordinary priority gave 92.8%, and one with 256 MiB 91.6%. `hostile` gave 93.9, 94.3 and 96.4%,
and 94.2% once before the changes.

### Three causes
**Go did not look at the sockets.** It polls the network when nothing is runnable, or else every 10 to 20 ms. The lane
called `runtime.Gosched` between pages, believing that this let requests go first. But a goroutine that yields is runnable,
so beside a busy lane each response lay unread, with its slot held. Sleeping had not helped, presumably because the lane and the sieve
never slept at the same time. `bulkhead.Poller` makes work wait for a pipe that it has just written to: it goes
on only after a real poll, and no time is left idle. The lane, the frontier's jobs and the reading of large bodies use it.
We did not try a second thread for the network, since a worker is promised to take one core.

**Steps that could not yield.** With that mended, the trace showed steps of 12 ms: a robots.txt of 500 KB was small enough to
count as an ordinary page, and was parsed, sorted, printed and parsed again. That took 66 ms on the busy machine, and now takes 6
(`go test ./internal/robots -bench Largest`). Responses above 128 KiB are now worked on in turns. The twelve crawls with 2.5 GB of
robots.txt had 7 slots together; now they have 13 to 22, where their weights are worth about 26. The CPU is what limits them.

**Stop and go.** A crawl that outran the CPU stopped at 48 waiting responses, whatever their size. Meanwhile it earned credit
for slots, and spent that in a burst which stopped it again. The leader booked it a quarter more than it used, and what lay
idle went to the quickest crawl nearby: one of weight 2 had 5.9 slots, and one of weight 4 had 8.7. Now large
responses count up to eight times, a crawl that was stopped within 2 s may not go beyond its share, and it is booked what it uses.

### Memory
The pools were percentages of `--memory`, but the program, a buffer for each slot and one large document do not shrink
with it. They are now set aside first, and a worker refuses less than 116 MiB and 512 KiB for each slot. A page of a million
links no longer has all its references (15 MiB) and fingerprints (17 MiB) in memory, and keeps its place in the lane until its links are delivered.

| `--set cluster.memory_mib=`, `cluster.slots=` | peak before | after, three runs | worst shares after |
|---|---|---|---|
| 128, 24 | 184 MiB | 105, 119, 110 | 87, 87, 86% |
| 148, 64 | | 119, 123, 116 | 76, 86, 81% |
| 256, 64 | 248 | 224 (one run) | 92% |

The last megabytes were responses of 500 KB waiting for the CPU, which now go to the disk. Doing that on every worker made pages
of 200 to 300 KB 9 to 13% dearer. We first blamed the short turns, and lengthening them won only two points; the profile named the files.
Only a worker with little memory does it now, and those pages cost 3% more than before.

The standard page (`lab run cost`, old and new side by side, four times) was between 0.2% cheaper and 2.9% dearer, and the same
without the poller. Run one after the other, single pairs differed by up to 15% with the machine's load.

### A full disk
A worker whose disk was full kept its crawls, and their large pages waited for room. After a failed write it now tries to write
8 MiB every 2 s. Once that has failed for 10 s, the leader bars it as it does one that cannot reach the store, if most others are well.
It is then lent nothing either, although it could still fetch small pages: one rule for both was worth more to us than its slots.
`TestCrawlsLeaveAWorkerWhoseDiskTakesNothing` breaks the spool directory in a simulated cluster; a disk that is really full was not tried again.

### A giant's own share
It was once 78%, when its holder's core was full. With its fetching [spread](15-the-frontier.md#neighbours), the command given there
now shows 99.1% in 5 minutes, at 31,000 URLs a second. That run ends at 11 million URLs; the one to 80 million was not repeated.

## Limits
- The margin is one or two points. In the 5 s after 39 hostile crawls arrive at once, neighbours have 77 to 85%: newcomers start
  with credit at the old level, and about ten slots are held but not open at the sites, perhaps because those are building million-link pages. After that they have 92 to 98%.
- Near the least memory, shares **miss** 90%. With 64 slots the budget for uncommitted pages is then 6 MiB, one page's links overdraw it, and
  neighbours are stopped for moments too.
- The floor is measured, not proved. Each crawl with patterns may still hold one page's links, up to 16 MiB, while it matches them.
- A page that is larger than the free room on a disk which still takes 8 MiB is tried there again and again.

## Bugs that were found later

### H4: a site killed a worker with its certificates, or with a page of 16 KB

**Certificates.** A chain of 240 KB can take 10 MiB once parsed. The cache of TLS sessions kept 1,024 of them for ever, and idle and open connections held theirs too. All three were bounded in entries.

Sessions are now kept encoded, up to 16 KiB each and 8 MiB in all. Idle connections are bounded by the memory that they hold. A connection whose handshake exceeds 64 KiB, or whose parsed chain exceeds 256 KiB, is *heavy*:
it is given up, and made again once the worker has no other such. It is never kept. So any certificate is still accepted, and a site that keeps the place delays only other heavy ones, which spend no tries on that.
The tests are `TestLargeCertificatesAreAcceptedButNotKept` and `TestOneConnectionAtATimeHasVeryLargeCertificates`.

**The page** was gzip, and held one URL of 16 MiB whose bytes its charset lacked. Decoding and escaping made that fourteen times as long, in several copies, before anything looked at its length.

A reference is now cut at 16 KiB before it is decoded, and still counts as too long. A style or a `srcset` that needs decoding is cut at 4 MiB, and no decoded text exceeds 16 MiB.
`TestNoDocumentSwellsWhileItIsSearched` allows 32 MiB for a document.

**A robots.txt in brotli or zstd** can ask for windows of tens of MiB, and was read in a workspace for 3 MiB. It now takes a heavy one (`TestARobotsFileThatMayNeedMuchMemoryWaitsForIt`).

**The cost.** A heavy site gets two handshakes for each request.

**Checked independently.** The tests of certificates and of references fail without their bounds. By reading, neither a resumed session nor a renegotiation gets round them.

### S6: a costly site halved its neighbours' slot-time

**Robots rules.** A file of 500 KB of wildcard rules takes a fifth of a second over one long URL. That ran under the partition's lock and outside the crawl's turns at the CPU, for up to 256 URLs in a call.

Rules now say how much work a URL can be, and spend the same 2 ms for each visit as exclusions do. If that is not enough, the host waits, without its turn, until `CheckExclusions` has matched its pages in the crawl's own turns.
It keeps its rules meanwhile, so that a full cache cannot make it fetch them for ever, and a crawl whose waiting hosts keep more than 1 MiB begins no visits.
The test is `TestCostlyRobotsRulesAreMatchedOutsideLendAndStillHold`.

**Links such as `//@@@…@1^`** took the URL library 2.5 ms each, and were refused before anything counted them. The search now yields by the bytes of all references (`TestAPageOfBrokenLinksStillLetsItsCallerStopIt`),
and `weburl` reads credentials itself, in one pass (`TestAnOddAuthorityCostsFewAllocations`). An international name of over 254 characters, which DNS could not hold, is refused before it is encoded.

**The cost.** A host with a very large robots.txt waits for a turn at the CPU before its visits. Ordinary files are matched at once, as before.

**Checked independently.** The test of rules fails without the fix. By reading, a host that is dropped while it waits gives back its rules' bytes.

### W5: a robots.txt that broke off allowed what it forbade

**How it showed.** After a stall or a broken chunk, the lines that had arrived were kept for a day as the whole file. A tenant that must obey robots.txt could bring that about with a short `fetch_timeout_ms`.
So could a header such as `If-Modified-Since`, since a 304 allows everything.

**The fix.** Any cut but that at 512 KiB is trouble for robots.txt, whoever's limit it was: the host's pages wait, and the file is asked for again. Headers that begin with `If-` are left out of its request.
A file without a length, which ends with its connection, cannot be told from a whole one, unless it is compressed. Then its coding must have ended too.

**Tests.** `TestABodyThatBreaksOffIsNoAnswer` and `TestACrawlsConditionsDoNotHideRobotsRules`.

**The cost.** A crawl whose time limit is too short for a site's robots.txt gets nothing of that site, and a warning.

**Checked independently.** A crawl cannot set `Range` or `Accept-Encoding` to hide rules. But a 404 or a redirect whose body broke off had become trouble too, so a site with a faulty error page was never crawled. Their heads say all, and count again.
