# 2401. keep_days takes editions of a page that its scripts built

Status: open
Still wrong: If a page's source repeats and only its script's data changes, `keep_days` takes all but the page's last capture.

**Found by** an independent check.

**Showed as** one capture of a front page after four runs with different data. A search found the words of only that capture. All four versions of the data could still be replayed at the data's own URL.

**Cause.** Pruning compares only the status and the digest of the page's source. The text that scripts built goes with its page.

**Fix.** None was attempted. Pruning could also compare the built text, but then a page that shows the time would never be pruned.

**Test.** `TestKeepDaysLeavesEachEditionThatScriptsBuilt` in `internal/faulttest` is expected to fail. It also requires that all the data stays.
