# W7: a PATCH to ignore robots.txt was answered, but not obeyed

**How it showed.** A `Crawl-delay` stayed in force after the PATCH. A host whose robots.txt hung or failed stayed blocked, or went on resting for up to five minutes.
A file that arrived after the PATCH once failed the waiting pages too, which had been mended before.

**Cause.** The setting was read only when a page was checked. Nothing undid what robots.txt had already set going.

**Fix.** When the crawl comes to ignore robots.txt, it calls its lookups off, cuts those short that are open, takes its delays back from the gate, and ends the trouble of hosts where only that file had failed.
A delay that another crawl has read stays in force.

**Tests.** `TestIgnoringRobotsTakesEffectAtOnce` and `TestARobotsFileThatIsBeingFetchedIsCalledOffAndForbidsNothingOnceItIsIgnored` in `internal/partition`.

**Cost.** None.

It was checked independently with a change of holder. A crawl that was suspended, changed and resumed still sat out the rest that its failing robots.txt had caused, for up to five minutes.
Such a host is now asked at once: `TestRobotsThatAreIgnoredDuringASuspensionLeaveNoRest`.

**What stays open.** The recorded check, with seed 7304, found a crawl that kept its delay after the `PATCH`, which had come while the leader was killed. The ledger's note of a delay does not say who read it,
so a new gate believes it until it expires, ten minutes after it was last confirmed. `TestACrawlCanTakeBackItsCrawlDelayFromANewLeader` shows that, and is expected to fail.
It is the likely cause of what the check saw. No fix has been tried: the note would have to name the crawls that read the delay.
