# 25. One health report from each worker, and one rule at the leader

## The problem
A worker that reached the cluster but no site kept its lease, its crawls and its loans, and every URL that it touched failed. With one such worker of three, 49 to 64% of a site
reached the archive, and none if that worker held the crawl. Half a minute in which no worker reached any site cost half. The crawls all ended as `finished`
(the spike `faults`†).

We already had a detector for a worker's store, one for its disk and one for the leader, each with its own state and thresholds at both ends. The web is harder than any of them.
The store is supposed to answer, but many sites are dead, and a tenant can submit nothing else. A worker whose requests all fail cannot tell from those requests whose fault it is.

## The decision
**A worker reports for how long each of the four has been failing it** (`internal/worker/health`). It probes whatever fails until that works again.
**The leader blames a worker that has failed for long enough while the others were well** (`internal/coordinator/health`, which does no I/O). Blame for the leader ends the lease after 5 s.
Blame for anything else moves the worker's crawls after 10 s, and it gets no work until it is well. The [patience with a swamped store](07-leases.md#a-later-fix-a-swamped-store-is-not-a-broken-link) is kept as it was.

For the web, the evidence is ordinary requests wherever possible:
1. A request without an answer raises a doubt, and the next answer from any site ends it. On a busy worker that takes milliseconds.
2. After 2 s without one, the worker opens and closes a connection, with no request, to a site that has answered before. It remembers eight, at most two from any one crawl,
   and the leader passes on those of other workers. If that gets through, the failures were the sites' own, and the next such probe waits twice as long, up to a minute.
3. If no known site can be reached, or none is known, the worker reports the web as failing. On a new cluster, moving the crawl is then itself the second opinion.
4. Failures stop counting against URLs and [hosts](23-hosts-in-trouble.md) only if a site that used to answer fails, and one more, on any worker. With less, a dead site is likelier, and its crawl must end.

An answer does not clear the resolver, since names are cached. Only a fresh lookup of a known name does, and that costs no site anything.
A borrower reports a failure only if it reaches the web within 4 s afterwards. Otherwise it hands the visit back unspent.

## Options
Only the last was built. The second and third were measured by taking a part out of it.

| option | why not |
|---|---|
| Fetch a well-known URL now and then | It needs configuration, does not work with `--connect-to` or in a closed network, and is a request outside every crawl's politeness |
| No probes: a worker whose requests all fail is cut off | With every probe made to fail, a tenant's dead hosts had healthy workers barred in 6 seeds of 6. And a worker that has lost its work cannot learn that its route is back |
| Only move crawls, and let failures always count | Pages were lost in 6 seeds of 6 when no worker reached any site |
| Readmit a worker on probation, with real work | Each try would stall some innocent crawl for a time-out |
| **Real requests first, and a bare connection as the last resort** | A cut-off worker's probes reach nobody. A healthy one with only dead hosts made at most 15 connections in ten minutes, and a busy one none |

A bare connection alone would be fooled by a proxy that accepts and leads nowhere. So it must stay open for 100 ms, and the far end must close it when we do.

## Measured
Three workers as real processes on a new cluster, and one crawl of 11 pages, which begins on the bad worker. One run each.

| the worker's trouble | all 11 saved after | it takes work again, after its route is back | bare connections that the site saw |
|---|---|---|---|
| connections are refused | 11.4 s | 1.4 s | 1 |
| its resolver is dead | 11.4 s | 2.5 s | 0 |
| connections are accepted and never answered | 106 s | 2.0 s | 1 |

`fairshare crawl` of a dead seed ended after 120.8 s.

`lab run cut-off` cuts off one worker, then a wide crawl's holder, and then all three workers twice, while 203 crawls run. It archived 100% of 17,778 URLs in both of two runs.
The holder's crawls saved again 12.5 s after its packets began to be dropped. After 30 s without any web, the last crawl resumed within 23 s. With ten minutes of it, and a worker killed every 15 s, it archived 100% too, and crawls resumed within 30 s.
A dead image host still made a small crawl at most 12 s late.

    FAIRSHARE_SEEDS=640 go test ./internal/faulttest -run 'NoSite|AnySite|Dead|RoutesFail|CutOff' -timeout 1h    # 1,440 runs

## What the seeds found
The first design passed its first 120 runs. More seeds, and harder scenarios, found seven holes. Each was a wrong guess.
- **"A holder's tries are safe, because its host is in trouble."** Its borrowers' answers can keep the host well, and a route that flaps can catch the same URL twice. A 503 was saved
  on what was really a URL's first try. Now a failure to connect is never a page's fault, at a site that has answered.
- **"Rests can go on growing while the web is down."** After ten minutes of our outage a host rested for five, answered one 503, and rested for five more. Such time now lengthens rests only up to 30 s.
- **"A worker will know a site that answers."** Not after it has been restarted during the outage, nor after every node has. Now sites are passed from worker to worker, and a resumed crawl supplies one of its seeds.
- **"One such site is enough to pass on."** After twenty restarts all workers knew the same one, and a crawl of that very site took the outage for its own, in 3 seeds of 100.
- **"Each worker sees enough by itself."** One whose only crawl was at the only known site did not, in 1 seed of 160. The leader now passes on where others have failed.
- **"A few seconds until we know cannot matter."** Each new holder's first failure came before it knew that the web was down, and was charged the whole rest before it. The excuse is now committed with the trouble.
- **"A cut lasts until we probe."** One that ended during a request's time-out went unnoticed, and that one request used up a new host's patience. The host now gets a second, short try.

We also guessed that a borrower which reports every failure would lose pages. Once hosts rest, no seed shows that, so only unit tests guard that part.

## The price
- The code grew. The old detectors' files had 392 lines. The report and the rule have about 520, and the web adds about 370. The old thresholds did not change; they now stand together in `internal/wire/timing`.
- A site may see a connection without a request.
- A new crawl that lands on a cut-off worker in its first 10 s starts that much later. Where connections hang, it takes a minute of silence to notice.
- On a cluster that no site has answered yet, a dead seed moves a few times, and each worker that it leaves takes no work for up to a minute, or until any site answers.
  If most or all workers of such a cluster are cut off, its crawls can be given up as dead seeds, with a warning. One seed of the outage test met that, so the test now waits for a first answer.
- If every site that a cluster knows dies for good, and there are two or more, that looks like an outage. Their crawls then wait until some other site answers, or someone cancels them.

## Bugs that were found later

### H11: a worker whose reads were garbled kept its crawls, or paused them

**How it showed.** A worker whose every read brought other bytes tried for ever to load its crawls, and reported no fault. If the same bit was wrong each time, it paused sound crawls as damaged.

**Cause.** A read counted as a success once the store had answered, and damage was told from garbling only by whether it read the same each time.

**Fix.** After garbled reads, and before it pauses a crawl as damaged, the worker stores 64 KiB of random bytes and reads them back. If they differ, it releases the crawl, and reports the store as failing until they no longer do.
The leader then bars it, as it does a worker that cannot reach the store. Garbling that spares that object is still taken for damage, and a resume mends it.

The same defect says that a new gate waits for ever if half the workers cannot reach the leader. They now reach it by way of another coordinator.

**Tests.** `TestCrawlsFinishWhileAWorkersReadsAreGarbledForEver` and `TestCrawlsFinishWhileMostWorkersCannotReachTheLeader` in `internal/faulttest`.

**Cost.** One small upload and read for each crawl that is paused as damaged.

#### What stays open
| what | why | test that is expected to fail |
|---|---|---|
| A crawl that kills its holder without evidence, and needs over 5 s for it, is never paused | It looks like a machine that is killed from outside every few seconds, which must cost no crawl anything | `TestCrawlThatKillsSlowlyWithoutEvidenceIsStopped` |
| A worker that is cut from a swamped store keeps its crawls for up to a minute (19) | It looks like one that is waiting its turn, and moving those adds to the load | `TestWorkerThatIsCutFromASwampedStoreIsBarredAsSoonAsAnyOther` |

**The slow killer.** [One fix was built, and removed](14-crawls-that-kill-workers.md#the-loser-catching-slow-killers-without-evidence). Its test wants a pause within 60 deaths that come 10 s apart, and a pause needs a trial.
`TestKillsFromOutsideCostNoCrawlAnything` forbids any trial during 100 deaths that come 6 s apart. So a rule that passed both would have to suspect a crawl the more, the longer its holders live.

**The swamped store.** We tried to wait only a second longer than the longest recent stall, in place of twice as long. That passes the test.
But `TestSwampedStoreIsNotMistakenForCutsAndDoesNotHideOne` then failed in 10 runs of 10: in five minutes 3 to 9 partitions were taken from workers that were only waiting their turn, where none may be. It was not kept.
For its first 10 s, a worker that is cut off reports exactly what one does that will be served in the eleventh, so no rule on these reports can bar only the first.

### H11: a worker whose uploads only trickled was never barred

**How it showed.** At 8 KB a second a worker's commits took minutes, and it kept its crawls.

**Cause.** A long upload may just be a large one, so a probe decides whether the store fails. That probe has one byte, and got through at once.

**Fix.** While an upload has run for over 8 s, the worker also stores one byte and then 64 KiB. If those take 4 s longer, it reports the store as failing until they no longer do, and the leader bars it if the others are well.
A store that is swamped or away is slow for the one byte too, and gets no larger probe.

**Test.** `TestUploadsThatOnlyTrickleCountAsFailing` in `internal/worker/health`.

**Cost.** 64 KiB every 2 s from a worker that has a long upload running, which garbage collection removes.

† This is [lost](README.md#lost-commits). 6dab2e5 is the first later commit that exists.
