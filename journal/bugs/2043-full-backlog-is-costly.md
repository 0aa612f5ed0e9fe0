# 2043. A full backlog slows runs and fills the leader

Status: open
Still wrong: Beside a backlog of 250,000 URLs, a run took 1.7 s instead of 0.3 s, and the coordinator peaked at 671 MiB. Six backlogs may be merged at once. URLs that no watch takes up stay until the collection is deleted.

**Found by** an independent check of backlogs. The figures are from single runs.

**Cause.** The leader rewrites the whole list, and each round of a run scans it.

**Fix.** None was attempted.

**Test.** `TestARoundReadsLittleOfABacklogThatHasNothingForItsWatch` in `internal/archive/backlogs` is expected to fail. It counts the entries that a round decodes. No test shows the leader's memory.
