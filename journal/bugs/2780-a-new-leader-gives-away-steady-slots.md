# 2780. A new leader gives away the slots of steady crawls

Status: mended

**Found by** an independent check of [297](../297-steady-crawls-and-lines.md), by reading. No release has it.

**Showed as** a giant that was owed 80 slots and got 100 for a second, while the steady crawls had a share of 0 and then no grant.

**Cause.** If no report failed between two leaders, a worker's first report to the new one only named its steady crawls. The leader counted the worker as heard, and planned without those crawls.

**Fix.** Before its first plan, a leader does not count such a report. It answers with no grants, so the old ones stand and the next report is whole.

**Cost.** After such a change of leader, the first plan comes up to a second later.

**Test.** `TestANewLeaderDoesNotGiveAwayTheSlotsOfCrawlsThatAreOnlyNamed` in `internal/share`.
