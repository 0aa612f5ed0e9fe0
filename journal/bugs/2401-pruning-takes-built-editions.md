# 2401. keep_days takes editions of a page that its scripts built

Status: mended

**Found by** an independent check.

**Showed as** one capture of a front page after four runs with different data. A search found the words of only that capture. All four versions of the data could still be replayed at the data's own URL.

**Cause.** Pruning compares only the status and the digest of the page's source. The text that scripts built goes with its page.

**Fix.** Two captures say the same only if their scripts have also built the same title and lines, route by route. That holds for the later copy that stands for a capture, and for the captures around a change. A text that cannot be read stands for no other.

**Cost.** A page whose script shows the time is never pruned, like one whose source does. Pruning looks up the built texts of each page that it would take. A script that changes only a picture builds no other text, so its page is still pruned, and each picture stays at its own URL.

**Test.** `TestKeepDaysLeavesEachEditionThatScriptsBuilt` and `TestKeepDaysTakesTheCopiesOfAnEditionThatScriptsBuilt` in `internal/faulttest`.
