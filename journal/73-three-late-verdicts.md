# 73. Three verdicts that came late, or never

Each had been left because the fault looked like something harmless. Two needed only other evidence.

| fault | it looked like | the evidence now | before; after |
|---|---|---|---|
| A worker's packets to the web vanish | a site that is slow to answer | A connection has had no reply for 0.4 s, and the worker has had no other connection and no answer meanwhile | a start after about 20 s; under 2 s |
| A worker is cut from a swamped store | one that waits its turn | Its probes get no connection. A swamped store still takes them | barred after up to a minute; after 10 s |
| A crawl kills slowly, without evidence | holders that are killed from outside | none, but such storms end | never paused; paused after 120 deaths |

They are on simulated time: `TestCrawlsStartInTimeBesideAWorkerThatReachesNoSite`, `TestWorkerThatIsCutFromASwampedStoreIsBarredAsSoonAsAnyOther` and `TestCrawlThatKillsSlowlyWithoutEvidenceIsStopped`.

**Vanishing packets.** [An earlier probe](11-politeness-across-crawls.md#p2-new-crawls-started-late-after-a-restart-and-on-workers-that-could-not-reach-the-leader) would cost some site a connection whenever another is slow. A new crawl needs none: it has nothing to lose, so it just tries another worker, twice at most.
That leaves no state, and cannot flap. A crawl of a dead site loses about a second, and only on an idle worker. The same sign begins the worker's doubt, ten seconds before a timeout would.

**The slow killer.** Its old test wanted a pause within 60 deaths that come 10 s apart, and `TestKillsFromOutsideCostNoCrawlAnything` allows no trial within 100 that come 6 s apart. The ledger sees the same in both, so no rule passes both.
The count is the first round number beyond that storm. The old test now waits for 40 minutes, and also requires that every innocent crawl still runs.
