# 210. A schedule cannot leave its collection, and a change drops other settings

Status: mended

**Found by** independent checks of the clients and of the dashboard.

**Showed as** runs that were still published after `--collection ''`, or "None" in the dashboard. `schedule set --metadata` and `--exclude` erased the other elements and patterns, so a run published what had been excluded. A session was accepted beside a seed list, and reached only its first site.

**Cause.** A schedule's change had the type of a new crawl's request, in which empty means absent. The command sent its flags as whole lists. Only headers were checked against a seed list.

**Fix.** `api.CrawlChange` tells empty from absent for `collection` and `dedup_against`. The command reads the schedule, merges, and sends what it read as `crawl_was`, beginning again on 409. It cannot read headers, so it refuses to drop one that no flag names. A session with a list gets 422.

**Cost.** One more read for each `schedule set`. Scripts that replaced patterns need `--unexclude`. A schedule that already has both a session and a list runs as before, and must lose one at its crawl's next change.

**Test.** `TestScheduleSetChangesAllThatItNamesAndNothingElse` in `internal/cli`, and `TestAChangeOfAScheduleLeavesWhatItDoesNotName` in `internal/coordinator/server`.
