# 2401. keep_days takes editions of a page that its scripts built

Status: mended

**Found by** an independent check.

**Showed as** one capture of a front page after four runs with different data. A search found the words of only that capture. All four versions of the data could still be replayed at the data's own URL.

**Cause.** Pruning compares only the status and the digest of the page's source. The text that scripts built goes with its page.

**Fix.** Two captures say the same only if their scripts have also built the same title and lines, and have added the same embeds, route by route. That holds for the later copy that stands for a capture, and for the captures around a change. A text that cannot be read stands for no other.

**Cost.** A page whose script shows the time is never pruned, like one whose source does. Pruning looks up the built texts of each page that it would take. Captures from before format 14 have no record of their embeds, so only their texts are compared. See [entry 293](../293-what-else-scripts-add.md).

**Test.** `TestKeepDaysLeavesEachEditionThatScriptsBuilt`, `TestKeepDaysLeavesTheEditionsThatDifferOnlyInAScriptsPicture` and `TestKeepDaysTakesTheCopiesOfAnEditionThatScriptsBuilt` in `internal/faulttest`.
