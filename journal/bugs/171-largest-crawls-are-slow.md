# 171. The largest crawls count late and run slowly

Status: open
Still wrong: In a crawl that cannot be split, beyond about 100 million URLs for one holder, `discovered` trails, also for good after a cancel, and links to other hosts are checked late, by an estimated one to two and a half hours at 10 billion. If most links cross hosts, the crawl runs at under half its speed.

**Found by** the project's own measurements, before format 9. It was not measured again.

**Showed as** the rates of the seen-set's benchmarks, from which those times are estimated ([entry 80](../80-the-seen-set-at-ten-billion.md)).

**Cause.** The seen-set no longer fits a worker's disk, so links to other hosts are filed until a lap through it reaches them.

**Fix.** A partition that has seen 100 million URLs is split, and each half drops the other's keys ([entry 272](../272-how-many-parts-and-when-to-split.md)). That has been tried only on small frontiers. It does not help one domain of that size, a crawl that is never divided or has `max_slots`, or one beyond 128 parts.

**Test.** `TestALargeFrontierCountsLinksToOtherHostsWithinSeconds` in `internal/partition/frontier` is expected to fail. It makes a small frontier behave like a large one, and passes without that.
