# 256. A watch's backlog weighs on each run

Status: open
Still wrong: A run with `only_new` queues all that limits have left pending in earlier runs. That counts against `max_frontier`, so a watch can pause, which holds up its next runs. A backlog of 150,000 links slows each run, can cost a short one new pages, and counts as failed under `max_pages_per_host`. Beside a page that always fails, a run of a few seconds fetches none of its backlog.

**Found by** an independent check of fixes.

**Showed as** a watch with `max_frontier` that paused in its second run. With 150,000 pending links, a run of 10 s saved 15 of 18 new pages, one of 60 pages took 44 s and not 5, and `max_pages_per_host` counted the backlog as failed. Format 9 did none of this. Beside a link that always answers 500, short runs fetch none of the backlog.

**Cause.** The fix of [251](251-watch-never-carries-on.md) queues the whole backlog, however little of it a run can fetch. It then waits for all other pages, also those that fail.

**Fix.** None yet. We kept the cause, since without it pending links are lost for good and without a warning.

**Cost.** None.

**Test.** `TestABacklogIsNotQueuedBeyondARunsLimit` in `internal/faulttest`, as a known bug. It shows the queueing, and not the wait.
