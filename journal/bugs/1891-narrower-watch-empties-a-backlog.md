# 1891. A narrower watch empties a wider one's backlog

Status: mended

**Found by** an independent check, which compared the stored backlog with 76ead242. No release had it.

**Showed as** a watch of a whole site that lacked the second pages of 16 articles. A watch of `/sport/` in the same collection had saved the articles from the backlog, and had left those links out. A watch whose `max_depth` was raised lacked the second pages of its cut run.

**Cause.** Any watch's capture took a link off the list, whatever that watch had followed from the page. The list has only the links that lay within a cut run's own scope.

**Fix.** A link's entry names the rules of the watches that have listed it, and stays until each of them has looked it up, or for 40 days. A cut run that followed fewer links than the next run is searched once. See [163](../163-a-stored-backlog.md).

**Test.** `TestAWatchGetsWhatItsBacklogLeadsToAlthoughANarrowerWatchHasSavedThat` and `TestAWatchThatIsMadeDeeperGoesOnFromThePagesOfItsCutRun` in `internal/faulttest`.
