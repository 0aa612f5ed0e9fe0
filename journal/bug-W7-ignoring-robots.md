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

## Through a change of leader or holder
**How it showed.** The recorded check, with seed 7304, found a crawl that kept its delay after the `PATCH`, which had come while the leader was killed.

**Cause.** A crawl took its delay back by no longer reporting it, so only the gate that had heard the delay from that same table could tell. After a change of leader or of holder,
the gate believed the delay on nobody's word in particular, until ten minutes after it was last confirmed.

**Fix.** The gate and its note in the ledger name the crawls that have read a delay, and until when each is believed. Every report says whether its crawl ignores robots.txt, which strikes that name off.
The delay goes with its last name. Readers beyond the eighth, and those of an earlier release's note, have no name, and are believed for the full ten minutes.
A former holder's claim can outlast the change, so it counts as a reader only while the latest holder obeys.

**Tests.** `TestIgnoringRobotsLiftsACrawlDelayThroughFaults` in `internal/faulttest` changes the leader before the `PATCH`, or during it, or crashes the holder. All three failed before.
`TestACrawlCanTakeBackItsCrawlDelayFromANewLeader` and the tests after it in `internal/gate` show that no crawl takes back what another has read.

It was checked independently with 6,000 random histories of up to twelve crawls, with changes of setting, holder and leader, and with notes that name no readers. No delay fell while a crawl that obeys it had a claim on the host.
As before, the gate remembers only a host's longest delay. Once that is taken back, a shorter one that another crawl has read counts only while that crawl has a claim there.

**Cost.** Two new fields, which an older node ignores without harm, since it only keeps the delay for longer. A note has up to 300 bytes more, and is written again for each of its first nine readers.
