# 5285. Crawls return to a machine that is always late

Status: open

**Found by** an independent check of the fix of [5342](5342-polite-crawls-stay-on-a-late-machine.md), which caused it.

**Showed as** 40 hand-overs of 45 crawls in 140 s, beside eight programs that spun on one worker's core. That worker was emptied and filled again about once a minute. The crawls were no slower than at ecf4331f, where none moved.

**Cause.** By reading, an empty worker waits less, and so is no longer sluggish. The others then have over twice its partitions.

**Fix.** None yet. We keep the fix of 5342, since the crawls missed their shares without it. The next thing to try is to keep crawls from moving back for a time that doubles with each return.

**Cost.** Each hand-over pauses a crawl for a commit and a resume.

**Test.** `TestCrawlsDoNotSoonReturnToAMachineThatWasLateUnderTheirLoad` in `internal/share` is expected to fail.
