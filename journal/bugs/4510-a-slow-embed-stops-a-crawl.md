# 4510. A slow third party can stop a crawl at its own site for 6 to 12 s at a time

Status: mended

**Found by** an independent check of the system's limits.

**Showed as** seven polite crawls that got 87% of their own pages on a full cluster, because their pages embedded one slow host.

**Cause.** A crawl reports its mean part of a shared host, but holds a whole slot during its turn there. Its bucket ran into debt, and then earned little more than that mean, although its weight was worth 20 slots.

**Fix.** A crawl whose demand is met earns what its weight is worth, whatever it has reported. That also covers a heavy crawl at a crowded address, whose reported part ignores its weight. See [480](../480-what-a-weight-is-worth.md).

**Cost.** The giants on the same worker bear such a turn until their lags repay it.

**Test.** `TestACrawlMayTakeWhatItsWeightIsWorthWhateverItHasReported` in `internal/share`. On real processes the seven crawls now get 100%.
