# 165. Crawls with long delays keep only a minute together

Status: open
Still wrong: Crawls with delays of over a minute each keep their own, but together only a minute. One rest can also be cut to 1.5 s if all coordinators return on old disks.

**Found by** sorting `docs/limits.md` against the brief.

**Showed as** a site that is asked more often than the boldest of those crawls would alone.

**Cause.** The gate keeps at most a minute of one crawl's delay against the others, so that it need not remember each host for as long as a tenant chooses. After a restart it trusts a surviving crawl to know a host's last request, although a worker that the old disks lack may have made a later one.

**Fix.** Four were tried in the gate's simulations, and none was kept.

| for | tried | what it cost |
|---|---|---|
| long delays | `maxOwnRest` of a day | The gate holds every host for its crawl's whole delay, also after that has ended. Once a worker and the leader were lost, a new crawl waited for all of its ten minutes |
| long delays | [Telling the gate the whole delay while a crawl wants the host](../experiments/165-tell-the-gate-long-delays.patch) | Three crawls with an hour's delay made 3 requests, and not 9. But another tenant's crawl with that delay started after 55 minutes, and twelve crawls of one page that followed each other still made 12 requests in an hour |
| old disks | Assuming the whole `Crawl-delay` after each restart | A crawl had no turn in five minutes while coordinators kept convening |
| old disks | No host with a `Crawl-delay` for a lease that the store has not witnessed | Such a worker's crawls get no turn there while the store is away |

**Test.** `TestCrawlsWithLongDelaysKeepTheirOwnAndAMinuteTogether` in `internal/gate` has an expected failure for the first, and `TestACrawlDelayHoldsAtAHostInUseAfterARequestThatOldDisksLack` for the second.
