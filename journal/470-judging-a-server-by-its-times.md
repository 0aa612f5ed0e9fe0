# 470. Judging a server by its times

This file continues [30](30-turns-and-addresses.md#addresses). The code is `slowness.go`, `strain.go` and `verdicts.go` in `internal/gate`, and `arrival.go` in `internal/web/fetch`.

## The problem
Site owners are promised that an address, or a host that many sites embed, is halved for 30 s when it takes twice as long as usual. Crawls are promised 90% of their shares in any five minutes, which is 30 s of standing still.
A halving of a width of *W* costs 15 + *W* ÷ 8 seconds, since the width regrows by one a second. So one needless halving of a wide address breaks the second promise, and a missed one breaks the first.

The gate did both (bugs 4505 to 4507). It compared a site with its neighbours, a page with a picture, and our own pauses with nothing. It halved every 2 s, whether or not that helped.

## The design
**Slowness** decides the promised halving.

| choice | why |
|---|---|
| A site is compared with its own mean for the same kind of answer: page, file or other, each cached or not | Sites differ tenfold, and so do a site's pages and pictures |
| Its first answer of a kind is left out, and three more are needed | A front page often comes from a cache that does not say so |
| At a widened host, a crawl is compared with itself once that is known, and until then with the host | Crawls ask for different files, but most leave after two |
| The mean of the logarithms must have doubled, *and* most answers must have | Outliers raise a mean. And where a site's pages are of two sorts, up to 73% of them always take twice the mean |
| That must hold for 4 s after the first slow round of a second | A stall of any length makes only one or two rounds slow |
| The halving goes by the connections in use | Halving a width of 22 does nothing for a server at which 12 are used |
| If the next answers are not 1.4 times as quick, slowness is ignored for ten minutes. The ledger keeps that | A machine that its host pauses in bursts would be halved at each burst |
| The same holds if the slowness returns while the width is still halved. Such a server also gets no trial until it has its connections back | A machine that is unevenly slow is often quicker by chance. With only the first rule, 25 of 40 such machines were halved again. Now none is |
| The ledger keeps what is usual for a widened host, but not for an address's sites | Those are too many. A new leader measures them anew, and gives an address that was lately halved a trial |

**Strain** bounds growth where slowness is blind. With 200 sites on a server that gives 20 answers a second, no site has four answers until the width is over 60. Crawls of one page each never have.
So while a width grows, a doubling of all answers together sets off a trial: half the width for about 4 s, and then the whole again. The server is halved only if seven answers in eight were clearly slower at the whole width, both before and after.
The comparison across sites thus only asks the question. A trial that shows nothing costs about 2 s of the address's work, and about 6 s of growth.

**Our own pauses** are taken out by the kernel's time stamp of the last bytes read (`SO_TIMESTAMPNS`). That serves the rest after a response too. In three runs in turn on a shared machine, a plain fetch took 19 µs with the stamps and 19 to 21 without. One on a kept TLS connection took 43 to 49 µs, and 37 to 46 without.

## Results
On real processes, on four shared cores, over three or more runs as the code changed. The first figures are the independent check's, at ecf4331f.

| | before | now |
|---|---|---|
| Cached front pages: seconds lost of 100 | 74 to 75 | none |
| The same for one tenant: of 240 | 161 to 165 | 2 to 3 |
| Slower sites after quick ones: of 120 | 46 to 59 | 5 to 6 |
| 15 s of pauses at the sites' machine; addresses of their own lose 7 or 8 | 53 | 24 to 26, for one halving that was due |
| Requests in the minute after the workers' pauses | 32% | 100% |
| The load on a server that is three times as slow, and has quick pictures | 96% | 45% to 56% |

In simulation, ten kinds of healthy server had no halving in 25 seeds of three minutes each, through a change of leader. One of them stands still for a quarter of the time, in bursts.

**The price is paid by weak servers,** since a verdict now takes some seconds. These are the worst of five seeds, from `go test ./internal/gate -run xxx -bench Feedback`.

| the server | times as slow as when idle: before | now |
|---|---|---|
| a widened host that serves 4 a second | 1.74 | 1.93 |
| one that serves 20 | 1.29 | 1.41 |
| the same, with noisy times | 1.35 | 1.61 |
| 200 sites on one that serves 20 | 1.33 | 1.44 |
| the same, with noisy times | 1.35 | 1.87 |
| 200 sites on one that serves 4, which the first 8 connections overload | 5.8 | 7.0 |

In `lab run fragile-hosts`, through the deaths of a worker, the leader and all nodes, the weak host was 2.0 times as slow and the weak address 1.8. Files 29 and 30 have 1.6 and 1.3.

## What failed, and what we did not build
| idea | what happened |
|---|---|
| The trial compares means | One tenant lost 108 s of 240 on real processes. A narrow width goes mostly to the heavy crawls, whose sites were the quick ones, so halving seemed to help |
| The trial compares each crawl with itself, and others with their tenant | 10 of 60 runs of two mixes were still halved. A trial has too few answers of each crawl |
| The width goes on growing during a trial | At the weakest server it gained more in a trial than the halving took: 17 to 20 times as slow |
| The ledger keeps no times at all | In `fragile-hosts` the leader died while the weak host was strained. The new one took that as usual, and widened the host from 9 to 25. It was 7 times as slow, and the audit failed |
| Give the connections back at once if a halving did not help | Not built. Site owners are promised 30 s, and one connection a second |
| A ticker that notices the worker's pauses | Not built. It cannot shorten a rest safely, since the answer may have come at the pause's very end |
| `tcpi_last_data_recv`, which needs no `recvmsg` | Not built. It counts in ticks, which stand still on a paused virtual machine, so we expect it to shorten rests there |

## What remains
- A pause of a worker's whole machine stops its kernel too, and counts as the site's time. It halves nothing unless most answers at an address meet such pauses for five seconds.
- A halving that is due still costs shares. In `real-machines`, [47 to 58 of 270 crawls](495-a-run-explains-its-tail.md) were under 90% unless the audit excused it.
- Sites that all turn to slower pages at once look like a slowed server, and so do new crawls that ask a widened host for slower files. They get one halving.
- A server that slows by itself is not halved if none of its sites has given four answers. It is no longer widened if our load is the cause.

## Tests that changed
A fast crawl now rests a second after a refusal, and the sites of the fault tests refuse one page in 61. So their fast crawls are all slower than before. Two of them relied on the shorter rest.

`TestNoLimitIsConfirmedWhileAWorkerRidesWithoutIt` checks its own premise, that a worker went on without the limit, by three requests in 2 s.
A refused crawl's two connections make only two. The limit allows one, so two prove the same. The test's demand on the system is unchanged.

In `TestACrawlLeavesAHolderThatReachesNoSiteWhileTheStoreIsAway`, a second crawl only shows that the web works. Its 500 pages at one host would now take 750 s, of the 600 s allowed. Its site now refuses nothing, so it keeps its old pace. The crawl that is judged, and all limits, are unchanged.

Three tests in `lab/e2e` also needed a fast crawl to stay fast after a refusal. What they assert is unchanged.

| test | change |
|---|---|
| `TestASiteThatDropsKeptConnectionsCannotKeepAPageBeingTried` | The site that answers 429 has 12 good pages at a second each, where it had 100 at a tenth |
| `TestContractOfFetching/cookies` | The crawl gets 16 connections when it is sped up. Its site answers 403 to each request without a session, so each page takes four requests of a second |
| `TestAWatchOfFormat11GetsAllOfItsBacklogAfterTheUpgrade` | Two URLs fail with 501, and not 403. Both are worth a retry |
