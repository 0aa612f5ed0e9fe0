# e2e 1: a crawl could lose its place at a shared host just after it had read robots.txt

**How it showed.** `TestLongDownloadGivesWayToAnotherTenantAndIsSavedWhole` failed on busy cores. The rival had waited 30 s for a long download to be cut, had read robots.txt,
and then waited for the whole download again. With the 30 s shortened, that happened to 3 rivals of 200.

**The cause** was a race. A crawl wants no turn at a host while its pages wait for the rules. The visit ended as soon as the response was queued for the CPU,
so the gate could hear of a free connection and of no demand, a moment before the rules arrived. It then gave the host to the download, which was now safe for a minute.

**The fix.** A visit for robots.txt gives up its slot, and keeps its turn until the rules have been delivered, for 100 ms at most (`Pipeline.captureRules`). None of 200 rivals then lost its place there.
A crawl still loses it if it has no URL left for the host, as after a lone seed whose links are yet to be found.

**What shows it.** `TestVisitForARobotsFileWaitsBrieflyForItsRulesAndHoldsNoSlot`.

**The cost.** A worker that is short of CPU can keep a shared host idle for up to 100 ms after each robots.txt. The host's rest runs meanwhile.
An independent reading found no way to keep it for longer. The wait is not charged to the crawl's share of the host, so a crawl whose many robots.txt files redirect to one fast host gets more than its share there while its worker is short of CPU. That was not measured.
